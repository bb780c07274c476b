"""`swarmgrad switch`: list the runs that a folder keeps, or go back to one of them."""

from argparse import ArgumentParser, Namespace

from swarmgrad.cli.options import add_home
from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.setup import register
from swarmgrad.node.succession.lineage import earlier, held_runs
from swarmgrad.node.succession.swap import exclusive, is_current, take_up
from swarmgrad.protocol.types.run import format_of, origin_of
from swarmgrad.terminal import say


def configure(parser: ArgumentParser) -> None:
    parser.add_argument("run_id", nargs="?", metavar="RUN", help="the id of a run, or its first digits")
    add_home(parser)
    parser.epilog = "The run that the folder leaves is kept too, so you can switch back."


def run(arguments: Namespace) -> None:
    home: Home = arguments.home
    home.run_blob()  # It refuses a folder without a run.
    if not arguments.run_id:
        for folder in _runs(home):
            say(_describe(folder) + ", the present run" * (folder == home))
        return
    with exclusive(home):
        named = [each for each in _runs(home) if _id(each).startswith(arguments.run_id.lower())]
        if len(named) != 1:
            ids = ", ".join(_id(each)[:12] for each in _runs(home))
            raise UserError(f"{arguments.run_id!r} does not name one run of {home.path}: choose from {ids}")
        if named[0] != home:
            take_up(home, named[0])
    say(f"{home.path} is now in run {_id(home)[:12]}.")
    if register.version(home):
        say("Its invitations, sign-up keys and watchers' lines work again, unless you have taken them back.")
    if not is_current(home):
        say(
            "That run has an older format. Go on with the release that wrote it, or with `swarmgrad migrate`."
        )


def _runs(home: Home) -> list[Home]:
    """An older release could keep a second copy of a run under another name, which is left out."""
    kept = (each for each in held_runs(home) if each == earlier(home, each.run_blob().digest))
    return [home, *(each for each in kept if _id(each) != _id(home))]


def _id(folder: Home) -> str:
    return folder.run_blob().digest.hex()


def _describe(folder: Home) -> str:
    origin = origin_of(data := bytes(folder.run_blob().data))
    start = f"step {origin.step:,} of {origin.run_id.hex()[:12]}" if origin else "the start"
    return f"{_id(folder)[:12]}  format {format_of(data)}, from {start}"
