"""What a member checks before it follows somebody else's successor."""

from collections.abc import Collection, Sequence
from contextlib import closing
from typing import NamedTuple

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.holdings import last_logged_step
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.succession.passes import are_as_strict
from swarmgrad.node.succession.swap import earlier
from swarmgrad.protocol.types.run import FORMAT, Member, Origin, Passes, Run, format_of, origin_of


class Knowledge(NamedTuple):
    """What a member's own folder says of the run that is continued."""

    step: int
    """The last that must not be lost."""
    members: Sequence[Member]
    banned: Collection[int]
    checkpoint: Sequence[Blob]
    """The state at the successor's start, if the folder holds it."""
    admitted: int = 0
    """How many invitations have been used."""
    run_id: bytes = b""
    """Of the member's run, if that may not be the successor's direct predecessor."""
    passes: Collection[Passes] = ()


def predecessor(home: Home, run: Run) -> Home:
    """The folder of the latest run that `run` descends from. Runs that took no step may give way to it."""
    lineage = run.origin.lineage if run.origin else {}
    own = [home, *held_ancestors(home)]
    shared = next((place for place, old in enumerate(own) if old.run_blob().digest in lineage), None)
    if shared is None:
        raise UserError(f"{home.path} belongs to another run: choose another --home")
    for abandoned in own[:shared]:
        check_untrained(abandoned)
    return own[shared]


def held_ancestors(home: Home) -> list[Home]:
    """The runs under `earlier/` that the folder's own descends from, newest first."""
    folders = (earlier(home, run_id) for run_id in lineage_of(home))
    return [folder for folder in folders if folder.run_file.exists()]


def lineage_of(home: Home) -> dict[bytes, int]:
    """A run of an earlier format names only its own predecessor, so the kept run files tell the rest."""
    lineage, folder = dict[bytes, int](), home
    while folder.run_file.exists() and (origin := origin_of(bytes(folder.run_blob().data))):
        if origin.run_id in lineage:
            break  # Only a damaged folder can lead in a circle.
        lineage |= origin.lineage
        folder = earlier(home, next(reversed(lineage)))
    return lineage


def check_untrained(home: Home) -> None:
    if format_of(bytes(home.run_blob().data)) != FORMAT:
        raise UserError(f"{home.path} holds a run of an older format, whose steps would be lost")
    with closing(Reader(home)) as reader:
        if max(reader.saved_step(), last_logged_step(home)) > reader.run.start:
            raise UserError(f"{home.path} has trained on in a successor, and would lose those steps")


def continues(home: Home, run_id: bytes) -> bool:
    """Whether the folder's run descends from that one."""
    return run_id in lineage_of(home)


def _keys(members: Sequence[Member]) -> list[tuple[bytes, bytes]]:
    """Whoever chose a member's BLS key could cast its votes."""
    return [(member.key, member.bls_key) for member in members]


def given_up(start: int, saved: int) -> list[str]:
    """What to tell whoever leaves a run that has saved steps after the successor's start."""
    return [f"it gives up steps {start + 1:,} to {saved:,}, which this peer has saved"] * (start < saved)


def _is_possible(origin: Origin) -> bool:
    """No run starts before the one that it continues, or descends twice from the same."""
    steps = list(origin.lineage.values())
    return len(steps) == 1 + len(origin.ancestors) and steps == sorted(steps, reverse=True)


def check_successor(run: Run, known: Knowledge, at_step: int | None = None) -> None:
    """`at_step` is the owner's word that the steps after it may be given up."""
    if run.origin and not _is_possible(run.origin):
        raise UserError("that run cannot descend from the runs and steps that it names: do not follow it")
    start = run.origin.lineage.get(known.run_id, run.start) if run.origin else 0
    if start < known.step and at_step != start:
        raise UserError(
            f"that run starts from step {start}, and this peer has saved step {known.step}: "
            "have the others follow this peer instead, or have its founder run `swarmgrad init --undo`. "
            f"If the run has diverged since, or nobody wants the later steps, add --at-step {start}"
        )
    if known.checkpoint and known.checkpoint[0].digest != run.checkpoint:
        raise UserError(f"that run has another model at step {run.start} than this peer: do not follow it")
    founders, banned = run.founders[: len(known.members)], run.origin.banned if run.origin else ()
    kept = _keys(known.members) == _keys(founders) and known.admitted <= run.admitted
    if not kept or not set(known.banned).issubset(banned):
        raise UserError("that run lacks members or bans that this peer knows: have it follow this peer")
    if not are_as_strict(run.passes, known.passes):
        raise UserError("that run accepts invitations that are used or withdrawn: have it follow this peer")
