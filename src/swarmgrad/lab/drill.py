"""Runs one attacker in a run that you have founded: `python -m swarmgrad.lab.drill`. See docs/organizing.md.

It signs its own invitation with the organizer's key, so it cannot be pointed at someone else's run.
"""

import os
from argparse import ArgumentParser
from contextlib import closing
from pathlib import Path

from swarmgrad.errors import Invalid, UserError
from swarmgrad.hash_seed import restart_with_hash_seed
from swarmgrad.lab.attacks import parts_for
from swarmgrad.node.events import Event
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.net import addresses
from swarmgrad.node.settings import Contact, Pass, Settings
from swarmgrad.node.setup import register
from swarmgrad.node.setup.founding import settle
from swarmgrad.node.setup.invitations import choose_contacts
from swarmgrad.node.shell import Parts, Shell
from swarmgrad.terminal import complain, say


def enlist(organizer: Home, home: Home) -> None:
    """Make `home` the folder of a newly invited peer that only dials out."""
    identity, settings = organizer.identity(), organizer.settings()
    with closing(Reader(organizer)) as reader:
        view = reader.view()
    if identity.key != reader.run.inviter:
        raise UserError(f"only a run's organizer can drill it: {organizer.path} is a volunteer's folder")
    if home.path.exists() and any(home.path.iterdir()):
        raise UserError(f"{home.path} is in use: give the attacker a new --home")
    contacts = tuple(Contact(*contact) for contact in choose_contacts(view, identity.key, settings.address))
    invitation = Pass(*register.issue(organizer, view, 1)[0])
    network = addresses.run_network(settings, reader.run)
    home.create_identity()
    home.save_settings(Settings(network=network, contacts=contacts, invitation=invitation, evaluate=False))
    settle(home, bytes(organizer.run_blob().data), fresh=True)


async def attack(home: Home, parts: Parts) -> None:
    """Until a ban or the run's end. The others cut a banned peer off, so it may never hear of its ban."""

    def observe(event: Event) -> None:
        name, mine = event["event"], event.get("peer") == shell.peer.ctx.me
        if name == "resumed":
            say(f"Attacking as peer {shell.peer.ctx.me} from step {event['step']}.")
        elif name == "unreachable":
            say(f"No peer can be reached ({event['reason']}). Still trying.")
        elif name == "refused":
            say(f"Not admitted: {event['reason']}.")
        elif name == "finished" or (name == "banned" and mine):
            say(f"{name.capitalize()} at step {event['step']}.")
            shell.stop()

    parts.observers.append(observe)
    shell = Shell(home, parts)
    await shell.run()


def main() -> int:
    parser = ArgumentParser("python -m swarmgrad.lab.drill", description="Attack a run of your own.")
    parser.add_argument("attack", metavar="ATTACK", help="a built-in name or module:Class")
    parser.add_argument(
        "--organizer", type=lambda name: Path(name).expanduser(), default="~/.swarmgrad", metavar="DIR"
    )
    parser.add_argument("--home", type=Path, required=True, metavar="DIR", help="a new folder")
    arguments = parser.parse_args()
    home = Home(arguments.home)
    try:
        restart_with_hash_seed()
        parts = parts_for(arguments.attack, first_step=0, settings={}, allies=())
        enlist(Home(arguments.organizer), home)
        addresses.runner(addresses.run_network(home.settings(), home.run())).run(attack(home, parts))
    except (UserError, Invalid, OSError) as error:
        return complain(error, verbose=False)
    except KeyboardInterrupt:
        return 130
    return 0


if __name__ == "__main__":
    os._exit(main())  # Python's shutdown aborts if a worker is inside PyTorch.
