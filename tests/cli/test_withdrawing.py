"""The organizer can take back invitations that its folder has forgotten."""

from contextlib import closing

from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader


def test_unused_invitations_are_withdrawn_although_their_record_is_lost(collective):
    collective.found()
    home = collective.folder / "organizer"

    def state():
        with closing(Reader(Home(home))) as reader:
            return reader.view().state

    spares = collective.invite()
    organizer = collective.join("organizer").takes_part()
    organizer.until(lambda: state().issued_invitations)
    organizer.leave()
    spares += collective.invite()  # The ledger never hears of this one.
    (home / "invitations.json").unlink()
    collective.succeed("invite", "--home", home, "--withdraw-unused")
    organizer = collective.join("organizer").takes_part()
    organizer.until(lambda: state().unused_invitations == 0 or organizer.step > 2000)
    for name, spare in zip("ab", spares, strict=True):
        refused = collective.join(name, spare)
        refused.until(lambda refused=refused: "has been withdrawn" in refused.output or refused.step)
        assert not refused.step and refused.wait() == 2
    collective.join("c", *collective.invite()).takes_part()
    assert state().unused_invitations == 0
