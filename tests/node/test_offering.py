"""`amend` hands a motion to a running peer, which may have been started before an upgrade."""

import msgspec

from swarmgrad.node.amending.answers import offered, offering
from swarmgrad.node.home import Home
from swarmgrad.protocol.types.amendments import NO_CHANGE, Motion


def test_a_peer_of_either_release_reads_the_motion(tmp_path):
    home, motion, basis = Home(tmp_path), Motion(1, NO_CHANGE, None, "pause"), (bytes(32), 0, 0)
    with offering(home, motion, basis):
        assert msgspec.msgpack.decode((tmp_path / "motion").read_bytes(), type=Motion) == motion
        assert offered(home, basis) == motion and not offered(home, (bytes(32), 1, 0))
    assert not list(tmp_path.iterdir())
