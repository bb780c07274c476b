"""A peer that stopped after its last vote for a step cannot tell whether another member has committed it.

A quorum cast that vote for any committed step. So one of them is asked before a successor takes it again.
Nor can a peer that has handed its seat over tell what its heirs have done since.
"""

from collections.abc import Collection, Sequence
from contextlib import closing, suppress

import msgspec

from swarmgrad.crypto.hashing import digest
from swarmgrad.crypto.keys import Verifier
from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.compute.history import WAL_RECORD
from swarmgrad.node.events import recent_events
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader, stored_view
from swarmgrad.node.marks import RETIRED, Marks
from swarmgrad.node.storage.store import Store
from swarmgrad.node.succession.checks import held_ancestors
from swarmgrad.node.succession.swap import held_runs
from swarmgrad.protocol.jobs import ANY_HEIGHT, WalRecord
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.blocks import decode_block, parse
from swarmgrad.protocol.types.run import FORMAT, PeerId, Run, format_of, name_peers


def _record(home: Home) -> WalRecord:
    with closing(Store(home.path, readonly=True)) as store, suppress(Invalid):
        return parse(msgspec.msgpack.Decoder(WalRecord), store.get(WAL_RECORD) or b"")
    return WalRecord(0)


def _last_vote(home: Home, view: View) -> tuple[bool, View | None]:
    """Whether it was for the next step. If it was for a change of the voters, the view after that."""
    voted, record = False, _record(home)
    with suppress(Invalid):
        if record.height >= view.height and record.precommitted >= 0 and (lock := record.lock):
            blocks = [block for block in record.blocks if digest(block) == lock.subject]
            if not (voted := all(decode_block(block).work for block in blocks)):
                after = ledger.extend(view, blocks[0], vouched=True)
                return False, after if set(after.grid.voters) != set(view.grid.voters) else None
    return voted, None


def first_view(successor: Run) -> View:
    return ledger.genesis(successor, digest(successor.encode()), Verifier())


def _dispensable(first: View) -> set[PeerId]:
    """Those without whom it can take a step. Any other who is ahead holds it up, until it is undone."""
    needed = first.grid.voters if first.quorum >= len(first.grid.voters) else ()
    return roll.members(first.state).difference(needed)


def _founder_may_know_no_more(view: View, line: Sequence[Run]) -> bool:
    """Only a later block can have shown it that voters of this one have gone. `line` is newest first."""
    origins = [run.origin for run in line if run.origin]
    origin = next((each for each in origins if each.run_id == view.domain.run_id), None)
    if origin is None:
        return line[0].start == view.state.training.step and origins[0].height is not msgspec.UNSET
    return origin.height is not msgspec.UNSET and view.state.height >= origin.height


def _outvoted_heirs(view: View, rival: View, behind: Collection[PeerId], *, unseen: bool) -> set[PeerId]:
    """Voters of one run, if a quorum of them can be missing from a quorum of the `rival` run.

    Those who have no seat in the rival count only if it left them out `unseen`, and not as gone.
    """
    heirs = set(view.grid.voters).difference(behind)
    unseated = heirs.difference(rival.grid.voters)
    if not unseen:
        heirs, unseated = heirs - unseated, set()
    spare = len(rival.grid.voters) - rival.quorum
    return heirs if view.quorum <= min(len(heirs), len(unseated) + spare) else set()


def _advice(step: int) -> str:
    return f"If nobody is ahead, add --at-step {step}"


def check_given_up(home: Home, folder: Home, rival: View, at_step: int | None) -> None:
    """That a successor without a step in `folder` has none elsewhere, before the `rival` replaces it."""
    with closing(Reader(folder, home.shards)) as reader:
        view, key = reader.despite_damage(reader.view), home.identity().key
    if at_step == (step := view.run.start):
        return
    if folder == home and key == view.run.inviter and not (view.state.height or _has_started(home)):
        return  # Nobody else can have fetched its run file.
    me = {PeerId(peer) for peer, member in enumerate(view.state.membership.members) if member.key == key}
    voted_for_next_step, handed_over = _last_vote(folder, view)
    others = set(view.grid.voters) - me if voted_for_next_step else set()
    for last in filter(None, (view, handed_over)):
        others |= _outvoted_heirs(last, rival, me, unseen=True)
    if others:
        raise UserError(
            f"{name_peers(sorted(others))} may have trained in this peer's successor since it stopped: "
            f"compare `swarmgrad status`. {_advice(step)}"
        )


def _has_started(home: Home) -> bool:
    """In the folder's present run, as far as its log can tell."""
    turns = [
        event for event in recent_events(home.events_file) if event.get("event") in ("started", "continued")
    ]
    return not turns or turns[-1]["event"] == "started" or bool(turns[-1].get("undone"))


def check_not_superseded(home: Home, step: int, at_step: int | None) -> None:
    """A retired folder, or an old copy, cannot show what its key has done since."""
    if at_step == step:
        return
    if (home.path / RETIRED).exists():
        raise UserError(
            f"{home.path} is retired, and its peer may have trained on in another folder: "
            f"continue that one, or compare `swarmgrad status`. {_advice(step)}"
        )
    marks = Marks(home, home.run_blob().digest)
    if _record(home).doubt == ANY_HEIGHT or marks.is_behind or marks.was_left:
        raise UserError(
            f"the ledger in {home.path} was lost or is an old copy, so others may have later steps: "
            f"compare `swarmgrad status`, and let a member who is ahead found the successor. {_advice(step)}"
        )


def check_last_vote(
    home: Home, view: View, successor: Run, at_step: int | None, old: Home | None = None
) -> None:
    """`view` is the last of `old`, which is `home` or an earlier run in it.

    `at_step` is the owner's word that later steps may be given up. A run that took no step has not settled
    that for the one before it, since it may have needed the very members who are ahead.
    """
    key, folders, line = home.identity().key, [home, *held_ancestors(home)], [successor]
    _check_undone(home, folders, successor, at_step)
    for folder in folders[folders.index(old or home) :]:
        if not (last := view if len(line) == 1 else _whole_view(folder)):
            if format_of(bytes(folder.run_blob().data)) != FORMAT:
                return  # Its migration has checks of its own.
            break
        _check_run(folder, last, line, at_step, key)
        if last.run.start < last.state.training.step:
            return
        line.append(last.run)
    _check_unseen_ancestor(line[-1], successor, at_step, key)


def check_hidden_blocks(view: View, height: int, successor: Run, at_step: int | None) -> None:
    """Damage may end `view` before `height`. Blocks that the founder lacks may have handed the run over."""
    if not (origin := successor.origin) or origin.height is msgspec.UNSET:
        return
    left_at = origin.lineage[view.domain.run_id]
    if height > max(origin.height, view.state.height) and view.state.training.step < left_at != at_step:
        raise UserError(
            "damage hides this peer's last blocks, which the founder lacks, so others may have trained on: "
            f"compare `swarmgrad status`. {_advice(left_at)}"
        )


def _whole_view(folder: Home) -> View | None:
    """None if damage hides the last blocks, since an earlier view would pass for an early leaver's."""
    with suppress(Invalid, UserError, OSError), closing(Reader(folder)) as reader:
        return reader.view()
    return None


def _check_unseen_ancestor(stepless: Run, successor: Run, at_step: int | None, key: bytes) -> None:
    """The folder cannot show who voted in the run before `stepless`, so any other member may be ahead."""
    members, step = {member.key for member in stepless.founders}, stepless.start
    if stepless.origin and key in members and len(members) > 1 and successor.start == step != at_step:
        raise UserError(
            "this peer's run has taken no step, and its folder lacks the ledger of the run before, in which "
            f"others may have trained on: compare `swarmgrad status`. {_advice(step)}"
        )


def _check_undone(home: Home, own: Collection[Home], successor: Run, at_step: int | None) -> None:
    """The run that the folder went back to may have needed voters whom this successor can do without."""
    for folder in held_runs(home):
        view = None if folder in own else stored_view(folder)
        if view and view.run.start == successor.start and view.domain.run_id != digest(successor.encode()):
            check_given_up(home, folder, first_view(successor), at_step)


def _check_run(folder: Home, view: View, line: Sequence[Run], at_step: int | None, key: bytes) -> None:
    """`line` is the successor, and then the runs without a step between it and this one."""
    successor, step = line[0], view.state.training.step
    left_at = successor.origin.lineage.get(view.domain.run_id) if successor.origin else None
    if left_at != step or at_step == step or step >= view.run.steps:
        return
    keys = {key, *(run.inviter for run in line)}
    behind = {PeerId(peer) for peer, member in enumerate(successor.founders) if member.key in keys}
    advice = f"compare `swarmgrad status`, and let a member who is ahead found the successor. {_advice(step)}"
    first = first_view(successor)
    voted_for_next_step, handed_over = _last_vote(folder, view)
    for last in filter(None, (view, handed_over)):
        unseen = _founder_may_know_no_more(last, line)
        if heirs := sorted(_outvoted_heirs(last, first, behind, unseen=unseen)):
            raise UserError(f"{name_peers(heirs)} may have trained on since this peer stopped: {advice}")
    gone = view.state.membership.away.difference(view.grid.voters)
    if voted_for_next_step and (others := sorted(_dispensable(first) - behind - gone)):
        raise UserError(
            f"this peer stopped after it had voted for step {step + 1}, so {name_peers(others)} may have "
            f"saved that step: {advice}"
        )
