"""Migrating at `join`, where that can neither lose a saved step nor rest on a liar's word.

A folder follows a successor that enough members vouch for, and leaves any other to its owner. Failing that,
it founds its own only if it has a seat in its last block, and has not precommitted the next. Such a successor
needs a quorum of the last voters, and so did any later block. So the old run can have committed none.
A folder that is a little behind first fetches the blocks that it lacks, which need nobody's word.
"""

import random
import shlex
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import stored_view
from swarmgrad.node.migration.damage import voted_beyond
from swarmgrad.node.migration.last_blocks import fetch_last_blocks
from swarmgrad.node.migration.old_runs import ModelIsBehind
from swarmgrad.node.migration.procedure import migrate, needs_migration, open_old
from swarmgrad.node.net import addresses
from swarmgrad.node.settings import Contact
from swarmgrad.node.setup.bootstrap import Asker, Directions, Superseded, ask_for_directions, fetch_run
from swarmgrad.node.storage.files import lock_directory, write_durably
from swarmgrad.node.succession.changes import changed_settings
from swarmgrad.node.succession.checks import held_ancestors
from swarmgrad.node.succession.swap import exclusive
from swarmgrad.protocol.rules.parts.grid import most_hostile, quorum
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.run import Member, Run, decode_run
from swarmgrad.terminal import say

RETRY_SECONDS = 5.0
SOURCES = 3
UNLIKE = (
    "since its machine rounds otherwise. To train together, all stop, the organizer adds "
    'arithmetic = "float64" under [task] and runs `swarmgrad init --from`, and all join with its line.'
)


class Offer(NamedTuple):
    """A successor that other members have. The best sorts first."""

    rank: tuple[int, bool, bytes]
    data: bytes
    holders: list[Contact]
    unlike: bool = False
    """It is the folder's own successor, as another kind of processor has measured that."""


class Search(NamedTuple):
    """For a better successor of an old run than the one that a folder has or could found."""

    run_id: bytes
    step: int
    contacts: list[Contact]
    """A member may have two addresses, the ledger's and the invitation's."""
    hostile: int
    voters: set[bytes]
    changes: Callable[[Run], Iterable[str]]
    """Of settings, beyond what a migration makes. Only an owner can agree to any."""
    asker: Asker
    own: bytes = b"\xff" * 32
    """The id of the successor that the folder has, which has no block yet. If empty, any is no better."""
    is_unlike: Callable[[Run], bool] = lambda _: False

    def _vouch(self, members: Iterable[Contact]) -> bool:
        """A roll too small to allow for a liar may still have one, so there it takes a step's quorum."""
        keys = {each.key for each in members}
        if self.hostile:
            return len(keys) > self.hostile
        return len(keys & self.voters) >= quorum(len(self.voters))

    async def better(self, ask_owner: Callable[[Offer], None]) -> bytes | None:
        """The run file of the best that enough members vouch for."""
        offers = sorted([offer async for offer in self._offers()])
        for offer in offers:
            with suppress(UserError):
                vouched = self._vouch(offer.holders) and not offer.unlike
                if vouched and not any(self.changes(decode_run(offer.data))):
                    return offer.data
        for offer in offers:
            if offer.unlike or not self._vouch(offer.holders):
                ask_owner(offer)
        return None

    async def poll(self) -> tuple[dict[bytes, Directions], dict[bytes, list[Contact]]]:
        """What each member that has migrated says, and who holds each successor."""
        answers: dict[bytes, Directions] = {}
        holders: defaultdict[bytes, list[Contact]] = defaultdict(list)
        untried = self.contacts
        while asked := {each.key: each for each in untried if each.key not in answers}:
            answers |= await ask_for_directions(self.run_id, list(asked.values()))
            for key in asked.keys() & answers.keys():
                holders[answers[key].invite.run_id].append(asked[key])
            untried = [each for each in untried if each != asked.get(each.key)]
        return answers, holders

    async def _offers(self) -> AsyncIterator[Offer]:
        """Each starts later than the folder's own, or has blocks, or has a lower id, or else is unlike it."""
        answers, holders = await self.poll()
        for run_id, members in holders.items():
            if len(members) > self.hostile and run_id != self.own:
                with suppress(UserError, Invalid, Superseded):
                    run = decode_run(data := await fetch_run(run_id, members, self.asker))
                    start = run.origin.lineage.get(self.run_id, -1) if run.origin else -1
                    begun = sum(bool(answers[each.key].invite.anchor) for each in members) > self.hostile
                    offer = Offer((-start, not begun, run_id), data, members, self.is_unlike(run))
                    if offer.unlike or offer.rank < (-self.step, True, self.own):
                        yield offer


def asking_owner(home: Home, tell: Callable[[str], None]) -> Callable[[Offer], None]:
    """It saves the run file and names the command that follows it. A prompt would let a liar stop `join`."""
    saved: dict[bytes, bytes] = {}

    def ask(offer: Offer) -> None:
        holder = offer.holders[0]
        path = home.path / f"offer-{holder.key.hex()[:32]}.bin"
        if offer.unlike:
            if holder.key not in saved:
                tell(f"The member at {holder.address[:60]!r} has migrated to another run, {UNLIKE}")
            saved[holder.key] = b""
        elif saved.get(holder.key) != offer.data:
            with suppress(OSError):
                write_durably(path, offer.data)
                if holder.key not in saved:
                    command = shlex.join(["swarmgrad", "migrate", str(home.path), "--follow", str(path)])
                    tell(
                        f"Too few vouch for the migration of the member at {holder.address[:60]!r}. "
                        f"If you trust it with the model, you can stop this peer and run: {command}"
                    )
                saved[holder.key] = offer.data

    return ask


def _callable_members(home: Home, members: Sequence[Member]) -> tuple[list[Contact], int]:
    """With the most that can be hostile."""
    others = {each.key for each in members} - {home.identity().key}
    known = *(Contact(each.key, each.address) for each in members), *home.settings().contacts
    return [each for each in dict.fromkeys(known) if each.address and each.key in others], most_hostile(
        len(members)
    )


def _changes(home: Home, run: Run) -> list[str]:
    with open_old(home, home) as old:
        return list(old.changes(run))


def _tell(changes: list[str]) -> None:
    say(f"Following the members who have migrated: {'; '.join(changes)}.")


def search_from(home: Home, view: View) -> Search | None:
    """None unless the folder has migrated to a run that has not begun."""
    run, old = view.run, held_ancestors(home)[:1]
    if view.state.height or not (run.origin and old and needs_migration(old[0])):
        return None
    if old[0].run_blob().digest != run.origin.run_id:
        return None
    members = [each for peer, each in enumerate(run.founders) if peer not in run.origin.banned]
    whom, changes = _callable_members(home, members), partial(changed_settings, run)
    voters = {run.founders[peer].key for peer in view.grid.voters}
    search = Search(run.origin.run_id, run.start, *whom, voters, changes, Asker(home.identity()))
    return search._replace(own=view.domain.run_id, is_unlike=partial(_rounds_otherwise, run))


def _rounds_otherwise(own: Run, other: Run) -> bool:
    """A machine that can train in one of them fails the other's test."""
    same = (own.task, own.checkpoint) == (other.task, other.checkpoint) and own.task.arithmetic == "plain"
    return same and own.calibration.references != other.calibration.references


async def _catch_up(home: Home, search: Search) -> bool:
    """Returns whether a few of those who have migrated had later blocks of the old run."""
    sources = [(run_id, each) for run_id, members in (await search.poll())[1].items() for each in members]
    gained = False
    for run_id, holder in random.SystemRandom().sample(sources, min(SOURCES, len(sources))):
        with lock_directory(home.path, f"another command is changing {home.path}"):
            with open_old(home, home) as old:
                if old.damage:
                    break
            # An open reader would make SQLite's log read-only for this whole process.
            gained |= await fetch_last_blocks(home, old, run_id, [holder])
    return gained


def _survey(home: Home) -> tuple[Search | None, bool]:
    """What to look for, and whether the folder may found a successor itself."""
    with exclusive(home):  # That completes an interrupted swap.
        if not needs_migration(home):
            view = stored_view(home) if held_ancestors(home) else None
            return search_from(home, view) if view else None, False
        with open_old(home, home) as old:
            whom, changes = _callable_members(home, old.members), partial(_changes, home)
            asker = Asker(home.identity())
            search = Search(home.run_blob().digest, old.steps, *whom, old.voters, changes, asker)
            if len(old.members) > 1 and voted_beyond(home.path, old.blocks):
                return search._replace(own=b""), False
            return search, home.identity().key in old.voters


def migrate_if_safe(home: Home) -> None:
    """It may wait for other members. A folder that needs nothing is left as it is."""
    search, may_found = _survey(home)
    ask_owner, told = asking_owner(home, say), False
    while search:
        first = search.contacts[0].address if search.contacts else "127.0.0.1:1"
        with addresses.runner(home.settings().network or addresses.locate(first)) as runner:
            offers: list[Offer] = []
            followed = runner.run(search.better(offers.append))
            if not followed and needs_migration(home) and runner.run(_catch_up(home, search)):
                search, may_found = _survey(home)
                continue
        # Until it has founded its own, a folder cannot tell that an offer is another run.
        for offer in () if may_found else offers:
            ask_owner(offer)
        try:
            if (followed or may_found) and migrate(home, followed, _tell, None if followed else search.step):
                say(f"This folder has been migrated, and goes on after step {home.run().start:,}.")
        except ModelIsBehind:
            if not search.contacts:
                raise
            may_found = False
        if not needs_migration(home):
            return
        if not search.contacts:
            raise UserError(
                "other members may be ahead of this folder: ask them, and run `swarmgrad migrate`"
            )
        if not told:
            told = True
            say("This folder is of an earlier release, and other members may have later steps.")
            say(f"It has step {search.step:,}, and waits to follow them once they have upgraded.")
            say("If all wait, every member with the latest step runs `swarmgrad migrate`.")
        time.sleep(RETRY_SECONDS)
