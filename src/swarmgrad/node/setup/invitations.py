"""The one string that a volunteer needs: which run, whom to call, and the right to a seat.

    swarmgrad1-<base32 of: msgpack of an Invite | 5 bytes of its digest>

Base32 has no punctuation for a shell or a chat's markup to act on, and survives a change of case.
"""

import base64
import binascii
import dataclasses
import re
import secrets
import time
from typing import Annotated, NamedTuple, TypeVar

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import astuple, replace

from swarmgrad.crypto.hashing import derive
from swarmgrad.crypto.keys import Identity, Verifier
from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.home import Home
from swarmgrad.node.net.addresses import run_network
from swarmgrad.node.settings import Contact, Network, Pass, Settings
from swarmgrad.node.storage.files import write_durably
from swarmgrad.protocol.rules.admission import check_applicant
from swarmgrad.protocol.rules.snapshots import trust_in
from swarmgrad.protocol.rules.state import State
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.joining import Delegation, Invitation
from swarmgrad.protocol.types.records import Count, Digest, encode, parse
from swarmgrad.protocol.types.run import Run
from swarmgrad.protocol.types.signing import Domain, is_granted
from swarmgrad.protocol.types.sync_messages import Roll, Trust
from swarmgrad.terminal import say

FORMAT = 1
SIGN_UP_PREFIX = "swarmgrad-secret"
MAX_CONTACTS = 4
_CHECKSUM_BYTES = 5
CODE_DIGITS = 12
T = TypeVar("T")


class Secret(NamedTuple):
    """The fields of a `Pass`."""

    seed: Digest
    grant: bytes
    issued: Count = 0
    delegation: Delegation | None = None
    watching: bool = False


class Invite(Struct, frozen=True, array_like=True):
    run_id: Digest
    network: Network
    contacts: Annotated[tuple[tuple[Digest, str], ...], Meta(min_length=1, max_length=MAX_CONTACTS)]
    """Keys with their addresses."""
    secret: Secret | None
    """An open run does without it."""
    anchor: tuple[Count, Digest] | None = None
    """The height and digest of the inviter's last block. The newcomer follows no ledger that lacks it."""
    trust: Trust | None = None
    """The roll of the inviter's last base, whose votes prove a later state once that block is pruned."""
    made_at: Count = 0
    """In seconds since 1970."""
    code: str = ""
    """That of the lost folder which asked for this line."""

    @property
    def entry_pass(self) -> Pass | None:
        return Pass(*self.secret) if self.secret else None

    @property
    def callees(self) -> tuple[Contact, ...]:
        return tuple(Contact(key, address[:255]) for key, address in self.contacts)

    def __str__(self) -> str:
        return _written("swarmgrad", self)


class SignUpKey(Struct, frozen=True, array_like=True):
    """All that it takes to write invitations away from the organizer's folder."""

    seed: Digest
    delegation: Delegation
    blank: Invite
    """An invitation without its secret."""

    def __str__(self) -> str:
        return _written(SIGN_UP_PREFIX, self)


def _written(prefix: str, value: Struct) -> str:
    body = encode(value)
    return f"{prefix}{FORMAT}-{base64.b32encode(body + _checksum(body)).decode().rstrip('=').lower()}"


def _checksum(body: bytes) -> bytes:
    return derive("invite", body)[:_CHECKSUM_BYTES]


def _read(text: str, prefix: str, kind: type[T], article: str, name: str) -> T:
    """Line breaks, quoting marks and whatever else mail and chat add make no difference."""
    found = re.search(prefix + r"(\d{1,4})-(.*)", re.sub(r"[^a-z0-9-]", "", text.lower()))
    if not found:
        raise UserError(f"that is not {article} {name}, which starts with {prefix}{FORMAT}-: copy all of it")
    if int(found[1]) != FORMAT:
        older = "upgrade swarmgrad" if int(found[1]) > FORMAT else "ask for a new one"
        raise UserError(f"this {name} has version {found[1]} and this swarmgrad reads {FORMAT}: {older}")
    letters = found[2].replace("-", "")
    try:
        data = base64.b32decode(letters + "=" * (-len(letters) % 8), casefold=True)
        body = data[:-_CHECKSUM_BYTES]
        if data[-_CHECKSUM_BYTES:] == _checksum(body):
            return parse(msgspec.msgpack.Decoder(kind), body)
    except (binascii.Error, Invalid):
        pass
    raise UserError(f"this {name} is cut short or mistyped: copy all of it again")


def read_invite(text: str) -> Invite:
    return _read(text, "swarmgrad", Invite, "an", "invitation")


def read_sign_up_key(text: str) -> SignUpKey:
    return _read(text, SIGN_UP_PREFIX, SignUpKey, "a", "sign-up key")


def new_secret(inviter: Identity, run_id: bytes, issued: int = 0, *, watching: bool = False) -> Secret:
    """`issued` tells the ledger how many others to expect, even if the inviter's peer is not running."""
    seed = secrets.token_bytes(32)
    grant = inviter.sign(Domain(run_id).grant(Identity(seed).key, issued, watching=watching))
    return Secret(seed, grant, issued, watching=watching)


def new_sign_up_key(inviter: Identity, blank: Invite, per_day: int, uses: int, issued: int) -> SignUpKey:
    seed = secrets.token_bytes(32)
    terms = Delegation(Identity(seed).key, per_day, uses, issued, b"")
    return SignUpKey(seed, replace(terms, grant=inviter.sign(Domain(blank.run_id).delegation(terms))), blank)


def draw_code(home: Home) -> None:
    write_durably(home.code_file, secrets.token_bytes(32))


def _code(home: Home) -> str:
    return derive("code", home.code_file.read_bytes()).hex()[:CODE_DIGITS]


def bears_code(home: Home, invite: Invite) -> bool:
    return home.code_file.exists() and invite.code == _code(home)


def _how_to_renew(home: Home) -> str:
    command = f"swarmgrad invite --renew --code {_code(home)}"
    return f"ask a member whom you trust to run `{command}`, and join with that line"


def check_guides_a_lost_folder(home: Home, invite: Invite | None, run: Run) -> None:
    """Its block is all that such a peer knows. If one liar had the say there, it can sign any sequel.

    So the line must bear a code that was drawn after the loss. Its roll is only its writer's word.
    """
    if not run.rules.hostile_percent:
        return
    if not home.code_file.exists():
        draw_code(home)
    if not (invite and bears_code(home, invite)):
        raise UserError(
            "this key may have voted before, and an old invitation could lead it to a second "
            f"ledger: {_how_to_renew(home)}. If the key has never joined, they put your invitation "
            "after --renew"
        )


def with_saved_block(home: Home, invite: Invite, saved: Settings) -> Invite:
    """The line, but with the block and the roll that the line for this folder's code named."""
    if invite.anchor != saved.anchor:
        say(
            "This folder lost its ledger, so it goes on waiting for the block that the line for its code "
            f"named. If no member has that block, {_how_to_renew(home)}."
        )
    return replace(invite, anchor=saved.anchor, trust=saved.trust, made_at=saved.invited_at)


def check_admission(invite: Invite, run: Run) -> None:
    """What can be known without the ledger, which alone says whether a pass has been used."""
    if given := invite.secret:
        shown = Invitation(Identity(given.seed).key, given.grant, b"", *given[2:])
        if not is_granted(shown, run.inviter, Domain(invite.run_id), Verifier()):
            raise UserError("the run's organizer did not sign this invitation for it: ask them for one")
    elif run.rules.admission != "open":
        raise UserError("this run admits peers by invitation only: ask its organizer for one")


def is_used(view: View, secret: Secret) -> bool:
    return not secret.watching and Identity(secret.seed).key in view.state.admission.used


def refusal(view: View, secret: Secret) -> str:
    """What this ledger would tell a newcomer who shows the pass, or nothing if it is good."""
    try:
        newcomer = Identity(secrets.token_bytes(32))
        check_applicant(view.draft(), Pass(*secret).application(view.domain.run_id, newcomer))
    except Invalid as error:
        return str(error)
    return ""


def terms(run: Run) -> str:
    """What the run file fixes about who can be a member."""
    rules = run.rules
    who = f"The organizer can admit at most {rules.max_invitations:,} members."
    if rules.admission == "open":
        who = f"Anybody can join this run, up to {rules.sign_ups_per_day:,} new members a day."
    who += " With a quorum's consent, the organizer can amend its rates, length and data."
    return f"{who} The run is safe while at most {rules.hostile_percent}% of its members are hostile."


def choose_contacts(view: View, me: bytes, my_address: str) -> tuple[tuple[bytes, str], ...]:
    """Members who are here come first. They are drawn by lot, since liars could lead any ranking."""
    roll, peers = view.membership, sorted(view.dialable - view.membership.banned)
    secrets.SystemRandom().shuffle(peers)
    peers.sort(key=lambda peer: (peer in roll.away, view.has_left(peer)))
    members = [roll.members[peer] for peer in peers]
    others = [(member.key, member.address) for member in members if member.key != me]
    # My own address may be newer than the ledger's, and I am the one contact that the volunteer knows.
    mine = [(me, my_address)] if my_address else []
    return (*mine, *others)[:MAX_CONTACTS]


def _trust(view: View, base: State | None) -> Trust:
    """It begins with the roll of the last signed state, so that a newcomer can prove that state too."""
    first, last = trust_in(dataclasses.replace(view, state=base or view.state)), trust_in(view)
    return (
        first
        if replace(last, height=first.height) == first
        else replace(first, later=Roll(*astuple(last)[:-1]))
    )


def blank_for(view: View, base: State | None, me: bytes, settings: Settings) -> Invite:
    """An invitation that has no pass yet."""
    if not (contacts := choose_contacts(view, me, settings.address)):
        raise UserError("no member can be dialled: start a peer with --address, and invite again")
    anchor = (view.last_height, view.tip) if view.last_height else None
    network = run_network(settings, view.run)
    return Invite(view.domain.run_id, network, contacts, None, anchor, _trust(view, base), int(time.time()))
