"""`swarmgrad invite`: print join strings, one a line. It needs no running peer."""

from argparse import ArgumentParser, Namespace
from contextlib import closing

from swarmgrad.arguments import between
from swarmgrad.cli.options import add_home
from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.net.addresses import run_network
from swarmgrad.node.setup.invitations import Invite, choose_contacts, new_secret, read_invite


def configure(parser: ArgumentParser) -> None:
    add_home(parser)
    what = parser.add_mutually_exclusive_group()
    what.add_argument(
        "--count", type=between(1, 100_000), default=1, metavar="N", help="how many; each admits one peer"
    )
    what.add_argument(
        "--renew", nargs="+", metavar="INVITE", help="give an invitation today's contacts; any member can"
    )


def run(arguments: Namespace) -> None:
    home: Home = arguments.home
    with closing(Reader(home)) as reader:
        state = reader.view().state
    identity, settings, run_id = home.identity(), home.settings(), reader.run_id
    secrets: list[tuple[bytes, bytes] | None]
    if arguments.renew:
        old = read_invite(" ".join(arguments.renew))
        if old.run_id != run_id:
            raise UserError(f"that invitation is for another run than the one in {home.path}: check --home")
        secrets = [old.secret]
    elif reader.run.rules.admission == "open":
        # A pass would skip probation and work only once, and an open run's string is made to be posted.
        secrets = [None]
    elif identity.key == reader.run.inviter:
        secrets = [new_secret(identity, run_id) for _ in range(arguments.count)]
    else:
        raise UserError("only the run's organizer can invite: ask them, or --renew an invitation of theirs")
    if not (contacts := choose_contacts(state, identity.key, settings.address)):
        raise UserError("no member can be dialled: start a peer with --address, and invite again")
    network = run_network(settings, reader.run)
    for secret in secrets:
        print(Invite(run_id, network, contacts, secret))
