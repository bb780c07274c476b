"""Where a `join` that nobody watches may call for the run file. Anybody can write an invitation."""

import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import PurePath

import psutil

from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.marks import folders_of
from swarmgrad.node.net import addresses
from swarmgrad.node.settings import Contact, Network, Settings
from swarmgrad.node.setup.bootstrap import PATIENCE_SECONDS
from swarmgrad.node.setup.invitations import Invite

POLL_SECONDS = 0.5


def vouched_contacts(invite: Invite, settings: Settings, home: Home, *, private: bool) -> tuple[Contact, ...]:
    """Services on loopback or at home may trust any caller, so there must be a sign that a run is there.

    `private` says that the owner has allowed calls on a private network.
    """
    if _is_on(invite.network, settings.address):
        return invite.callees
    if invite.network == "private":
        if private or _is_of_a_run_on("private", home):
            return invite.callees
        raise UserError(
            "the invitation is for a private network, and nothing was dialled: if you expect that, "
            "join from a terminal or add --private-network"
        )
    deadline = time.monotonic() + PATIENCE_SECONDS  # A script may have started both peers at once.
    while not (found := _known_here(invite, home)):
        if time.monotonic() > deadline:
            raise UserError(
                "no contact in the invitation can be reached: it is for a run on this machine, where none of "
                "your peers is in it. Start one, or if you trust the line, join from a terminal or add "
                "--listen 127.0.0.1:PORT with a free port"
            )
        time.sleep(POLL_SECONDS)
    return found


def _known_here(invite: Invite, home: Home) -> tuple[Contact, ...]:
    own = (Home(path) for contact in invite.callees for path in folders_of(invite.run_id, contact.key))
    if any(_is_of_a_run_on("machine", each) for each in (home, *own)):
        return invite.callees
    ports = set(_ports_of_peers())
    return tuple(contact for contact in invite.callees if contact.address.rpartition(":")[2] in ports)


def _is_on(network: Network, address: str) -> bool:
    with suppress(UserError):
        return bool(address) and addresses.locate(address) == network
    return False


def _is_of_a_run_on(network: Network, home: Home) -> bool:
    with suppress(UserError, OSError):
        return home.run_file.exists() and addresses.run_network(home.settings(), home.run()) == network
    return False


def _ports_of_peers() -> Iterator[str]:
    """Those of `swarmgrad local` keep their marks elsewhere."""
    for process in psutil.process_iter(["cmdline"]):
        names = (PurePath(word).name.partition(".")[0] for word in (process.info["cmdline"] or ())[:8])
        with suppress(psutil.Error):
            for socket in process.net_connections("tcp") if "swarmgrad" in names else ():
                if socket.status == psutil.CONN_LISTEN and socket.laddr:
                    yield str(socket.laddr.port)
