"""`amend` hands a motion to a running peer, for as long as the command runs."""

from swarmgrad.node.amending.answers import offered, offering
from swarmgrad.node.home import Home
from swarmgrad.protocol.types.amendments import NO_CHANGE, Motion


def test_a_peer_reads_the_motion_only_on_the_basis_that_it_was_drafted_on(tmp_path):
    home, motion, basis = Home(tmp_path), Motion(1, NO_CHANGE, None, "pause"), (bytes(32), 0, 0)
    with offering(home, motion, basis):
        assert offered(home, basis) == motion and not offered(home, (bytes(32), 1, 0))
    assert not list(tmp_path.iterdir())
