"""Proving a successor's first model to a member who is too far behind to compute it.

An honest member votes in a successor only once that model is proved to it, and its votes name the run file.
So the signers that would prove a snapshot of the earlier run prove the successor, too.
"""

import time
from contextlib import suppress

from msgspec.structs import replace

from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import Invalid
from swarmgrad.node.bookmark import Bookmark
from swarmgrad.node.home import Home
from swarmgrad.node.marks import Marks
from swarmgrad.node.net import addresses
from swarmgrad.node.settings import Settings
from swarmgrad.node.succession.caller import PATIENCE_SECONDS, Caller
from swarmgrad.node.succession.last_steps import largest_blob
from swarmgrad.node.succession.swap import earlier
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state import trust
from swarmgrad.protocol.rules.state.roll import DAY_SECONDS
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.blocks import require
from swarmgrad.protocol.types.messages import Base, Commits, Pruned, Trust, WantBase, WantCommits
from swarmgrad.protocol.types.run import Run

TRIES = 10
"""A successor that has only just started has no block yet."""


def roll_has_expired(home: Home, run_id: bytes) -> bool:
    """Its members may have left and sold their keys. The successor's line says nothing of that."""
    held = home if home.run_blob().digest == run_id else earlier(home, run_id)
    informed_at = Bookmark(home, run_id).made_at or Marks(home, run_id).voted_in(held.path)
    return time.time() - max(informed_at, held.run_file.stat().st_mtime) > trust.TRUST_DAYS * DAY_SECONDS


def is_endorsed(identity: Identity, settings: Settings, own: View, successor: Run, run_id: bytes) -> bool:
    """Whether the contacts show that enough members of my `own` roll have voted in the successor."""
    known = replace(trust.trust_in(own.run.rules, own.state), height=0)

    async def search() -> bool:
        first = ledger.genesis(successor, run_id, own.verifier)
        caller = Caller(identity, run_id, settings.contacts, largest_blob(successor))

        async def check() -> None:
            try:
                await _check_first_blocks(caller, first, known)
            except Invalid:
                await _check_base(caller, first, known)

        try:
            await caller.from_any(check)
            return True
        finally:
            await caller.transport.close()

    with suppress(Invalid), addresses.runner(addresses.run_network(settings, successor)) as runner:
        return runner.run(search())
    return False


async def _check_first_blocks(caller: Caller, view: View, known: Trust) -> None:
    founders = view.run.founders
    # One made-up key could cancel the known ones in a sum.
    owned = (
        view.verifier.verify_possession(m.key, m.bls_key, m.bls_proof) for m in founders[known.members :]
    )
    require(trust.lists(known, founders) and all(owned), "it has false members")
    for _ in range(TRIES):
        if page := (await caller.ask(WantCommits(1), Commits | Pruned, PATIENCE_SECONDS / TRIES))[0]:
            break
    commits = page.commits if isinstance(page, Commits) else ()
    # The run file stands for a base here, so the first block's signers count too.
    proofs = trust.witnesses(known, Base(commits[:1] + commits)) if commits else []
    require(proofs, "too few known members have signed it")
    for commit in commits[: commits.index(proofs[-1]) + 1]:
        view = ledger.accept(view, commit)[1]


async def _check_base(caller: Caller, view: View, known: Trust) -> None:
    base = (await caller.ask(WantBase(known), Base, PATIENCE_SECONDS))[0]
    if not (isinstance(base, Base) and base.commits):
        raise Invalid("too few known members have signed it")
    pieces = [(await caller.get(name, size)).data[:size] for name, size in base.pieces]
    trust.proved(view, known, base, b"".join(pieces))
