import socket
from contextlib import closing

import pytest

from swarmgrad.lab.local.sites import Loopback


def test_a_claimed_port_is_kept_for_its_peer_and_for_nobody_else():
    with closing(Loopback()) as site, closing(Loopback()) as rival, socket.socket() as outgoing:
        address = site.address(0)
        place = site.listen_host, int(address.split(":")[1])
        assert rival.address(0, before=address) != address
        with pytest.raises(OSError, match="in use"):
            outgoing.bind(place)
        socket.create_server(place).close()
