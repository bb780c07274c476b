"""A watchers' line can be revoked after the run's last step."""

import pytest


def is_refused(guest):
    guest.until(lambda: guest.step or guest.process.poll() is not None)
    return not guest.step and "withdrawn" in guest.output


@pytest.mark.parametrize("singly", [True, False])
def test_a_line_that_is_revoked_after_the_last_step_reads_from_nobody(collective, cli, singly):
    collective.found(steps=8, min_peers=2)
    place = "--home", collective.folder / "organizer"
    organizer = collective.join("organizer", "--stay")
    member = collective.join("a", *collective.invite(), "--stay", "--address", collective.address())
    for peer in organizer, member:
        peer.until(lambda peer=peer: peer.events("finished"))
    line = cli("invite", *place, "--watch").strip()
    assert collective.start("watch", "early", line).wait() == 0
    cli("invite", *place, *(["--revoke", line] if singly else ["--withdraw-unused"]))
    collective.succeed("verify", member.home)  # Long enough for the word to spread.
    assert is_refused(collective.start("watch", "late", line))
