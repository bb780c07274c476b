"""What a member checks before it follows somebody else's successor."""

from collections.abc import Collection, Sequence
from contextlib import closing
from typing import NamedTuple

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.succession.swap import earlier
from swarmgrad.protocol.types.run import FORMAT, Run, format_of


class Knowledge(NamedTuple):
    """What a member's own folder says of the run that is continued."""

    step: int
    """The last that must not be lost."""
    keys: Sequence[bytes]
    banned: Collection[int]
    checkpoint: Sequence[Blob]
    """The state at the successor's start, if the folder holds it."""


def predecessor(home: Home, run: Run) -> Home:
    """The folder of the run that `run` continues. A successor that has taken no step may give way to it."""
    if run.origin and run.origin.run_id == home.run_blob().digest:
        return home
    if not run.origin or not (old := earlier(home, run.origin.run_id)).run_file.exists():
        raise UserError(f"{home.path} belongs to another run: choose another --home")
    check_untrained(home)
    return old


def check_untrained(home: Home) -> None:
    with closing(Reader(home)) as reader:
        if reader.view().state.step > reader.run.start:
            raise UserError(f"{home.path} has trained on in a successor, and would lose those steps")


def continues(home: Home, run_id: bytes) -> bool:
    """Whether the folder's run descends from that one."""
    folder = home
    while folder.run_file.exists() and format_of(bytes(folder.run_blob().data)) == FORMAT:
        if (origin := folder.run().origin) is None:
            return False
        if origin.run_id == run_id:
            return True
        folder = earlier(home, origin.run_id)
    return False


def check_successor(run: Run, known: Knowledge) -> None:
    if run.start < known.step:
        raise UserError(
            f"that run starts from step {run.start}, and this peer has saved step {known.step}: "
            "have the others follow this peer instead, or have its founder run `swarmgrad init --undo`"
        )
    if known.checkpoint and known.checkpoint[0].digest != run.checkpoint:
        raise UserError(f"that run has another model at step {run.start} than this peer: do not follow it")
    keys, banned = [member.key for member in run.founders], run.origin.banned if run.origin else ()
    if list(known.keys) != keys[: len(known.keys)] or not set(known.banned).issubset(banned):
        raise UserError("that run lacks members or bans that this peer knows: have it follow this peer")
