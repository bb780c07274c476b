"""What proves a successor to a member who is behind, when contacts lie or its roll is old."""

import os
import re
import time

import pytest
from msgspec.structs import replace

from swarmgrad.crypto.hashing import Blob
from swarmgrad.errors import UserError
from swarmgrad.node.bookmark import Bookmark
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import stored_view
from swarmgrad.node.marks import INNER
from swarmgrad.node.settings import Contact
from swarmgrad.node.setup.invitations import read_invite
from swarmgrad.node.succession import caller, last_steps
from swarmgrad.node.succession.continuation import follow
from swarmgrad.node.succession.endorsement import roll_has_expired
from swarmgrad.protocol.types.blocks import decode_commit, encode
from swarmgrad.protocol.types.messages import Base, Commits, Give, WantBase, WantCommits, decode_message
from swarmgrad.protocol.types.run import decode_run

LIAR = Contact(bytes(32), "nowhere")


@pytest.fixture
def behind(collective, cli):
    """A member's folder, the successor's run file, and settings with its founder as the contact."""
    collective.found(min_peers=2)
    organizer = collective.join("organizer")
    assert collective.join("a", *collective.invite(), "--steps", 2).wait() == 0
    organizer.advances(8)
    organizer.leave()
    (more := collective.folder / "more.toml").write_text("name='test'\nsteps=200000")
    line = re.search(r"swarmgrad1-\S+", cli("init", more, "--from", organizer.home))[0]
    collective.join("organizer").advances(1)
    home = Home(collective.folder / "a")
    settings = replace(home.settings(), contacts=read_invite(line).callees)
    return home, Home(organizer.home).run_file.read_bytes(), settings


@pytest.mark.parametrize("far", [False, True])
def test_one_lying_contact_does_not_hide_the_proof_of_a_model(behind, monkeypatch, far):
    home, data, settings = behind
    founder = Home(home.path.with_name("organizer"))
    record = last_steps.LastSteps(founder, founder.run()).serve(last_steps.block_name(1))
    false_base = Base((decode_commit(bytes(record.data)),), ((bytes(32), 1),))

    class WithLiar(caller.Transport):
        def __init__(self, identity, run_id, asker):
            super().__init__(identity, run_id, asker)
            self.asker = asker

        def want(self, contacts):
            del contacts[LIAR.key]
            super().want(contacts)
            self.asker.link_up(LIAR.key)

        def send(self, key, header):
            if key != LIAR.key:
                return super().send(key, header)
            lies = {WantCommits: Commits(1, ()), WantBase: false_base}
            answer = lies.get(type(decode_message(header)), Give())
            return self.asker.received(key, encode(answer), None if far else Blob.of(b"junk"))

    monkeypatch.setattr(caller, "Transport", WithLiar)
    other_way = "catch_up" if far else "is_endorsed"
    monkeypatch.setattr(f"swarmgrad.node.succession.continuation.{other_way}", lambda *_: None)
    follow(home, data, (told := []).extend, replace(settings, contacts=(*settings.contacts, LIAR)))
    assert home.run_file.read_bytes() == data and "cannot check" not in "".join(told)


def test_a_roll_that_is_too_old_to_prove_a_snapshot_proves_no_successor(behind, monkeypatch):
    home, data, settings = behind
    monkeypatch.setattr(last_steps, "MOST_STEPS", 0)
    now = time.time()
    monkeypatch.setattr(time, "time", lambda: now + 31 * 86_400)
    with pytest.raises(UserError, match="over 30 days"):
        follow(home, data, print, replace(settings, invited_at=int(time.time())))
    monkeypatch.setattr(time, "time", lambda: now + 29 * 86_400)
    follow(home, data, print, settings)
    assert home.run_file.read_bytes() == data


def test_a_founder_cannot_pass_off_trust_in_its_model_as_giving_up_one_step(behind):
    home, data, settings = behind
    run, step = decode_run(data), stored_view(home).state.training.step - 1
    origin = replace(run.origin, run_id=bytes(32), ancestors=((run.origin.run_id, step),))
    forged = replace(run, origin=origin, checkpoint=bytes(32))
    with pytest.raises(UserError, match=f"--at-step {step}"):
        follow(home, forged.encode(), print, settings)
    with pytest.raises(UserError, match="nobody has proved"):
        follow(home, forged.encode(), print, replace(settings, contacts=()), at_step=step)


@pytest.mark.parametrize("days", [29, 31])
def test_a_successor_without_a_step_does_not_change_the_age_of_a_roll(collective, cli, days):
    collective.found(min_peers=1)
    assert collective.join("organizer", "--steps", 5).wait() == 0
    home, now = Home(collective.folder / "organizer"), time.time()
    run_id = home.run_blob().digest
    (home.path / "bookmark").unlink(missing_ok=True)  # As a successor's replaces it.
    for path, age in (home.run_file, 90), (home.path / INNER, days):
        os.utime(path, (now, now - age * 86_400))
    for words in (collective.folder / "run.toml", "--from"), ("--undo", "--home"):
        cli("init", *words, home.path)
        assert roll_has_expired(home, run_id) == (days == 31)
    assert Bookmark(home, run_id).latest(0).made_at == pytest.approx(now - 90 * 86_400, abs=1)
