"""`swarmgrad resume`: end a pause, or let a mended machine train again."""

from argparse import ArgumentParser, Namespace

from msgspec.structs import replace

from swarmgrad.cli.options import add_folder
from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.terminal import say


def configure(parser: ArgumentParser) -> None:
    add_folder(parser)
    parser.add_argument(
        "--mended", action="store_true", help="train again after two wrong results, although a third bans"
    )


def run(arguments: Namespace) -> None:
    (home := Home(arguments.home)).run_blob()
    outcome = "Resumed" if home.pause_file.exists() else "The peer was not paused"
    if arguments.mended:
        _take_last_chance(home)
        outcome = "The peer trains again once its suspension is over, and another wrong result bans it"
    home.pause_file.unlink(missing_ok=True)
    say(f"{outcome}. If it is not running, `swarmgrad join` starts it.")


def _take_last_chance(home: Home) -> None:
    from swarmgrad.node.amending.answers import read_answers, save_answers
    from swarmgrad.node.inspect.offline import stored_view
    from swarmgrad.protocol.rules import roll, standing

    if view := stored_view(home):
        key, state = home.identity().key, view.state
        mine = (peer for peer in roll.members(state) if state.roll.members[peer].key == key)
        if chance := next((standing.last_chance(state, peer) for peer in mine), 0):
            save_answers(home, replace(read_answers(home, view.domain.run_id), mended=chance))
            return
    raise UserError("nothing was changed, since this folder's ledger shows no two convictions of this member")
