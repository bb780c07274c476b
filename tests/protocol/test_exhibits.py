"""Who keeps the exhibits of a ban, above all where peers are not all linked."""

from dataclasses import replace

import pytest

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import cases, evidence, exhibits, juries, membership

LIAR, PEERS = 63, 64


@pytest.fixture(autouse=True)
def small_juries_in_one_layout(monkeypatch):
    """As among a thousand peers, few are near a juror, and no new layout brings one near in time."""
    monkeypatch.setattr(juries, "JURY_SIZE", 5)
    monkeypatch.setattr(juries, "JURY_VOTES", 3)
    monkeypatch.setattr(exhibits, "SHARING_JURORS", 1)
    monkeypatch.setattr(membership, "_layout_is_due", lambda *_: False)


class Trial:
    """A swarm with one liar, whose jury has just been drawn."""

    def __init__(self, attack="bad-slice", mesh_peers=4, **options):
        rules = {"mesh_peers": mesh_peers}
        self.swarm = swarm = WatchedSwarm(PEERS, hostile=[LIAR], attack=attack, rules=rules, **options)
        assert swarm.run_until(self._tried, 30)
        self.case, view = self._tried()[0], swarm.checker.view
        self.jurors = [juror for juror in juries.called(self.case) if juror != LIAR]
        self._digests = [digest for digest, _ in evidence.exhibits(view, cases.accusation_of(self.case))]

    def _tried(self):
        return [case for case in self.swarm.checker.view.state.cases.values() if case.panels]

    def outsiders(self):
        """Peers with no link to anybody who has a part in the case."""
        holders = {*self.case.panels[0], self.case.accuser, *self.case.accused}
        return [host for host in self.swarm.hosts if holders.isdisjoint([host.number, *host.links])]

    def archive(self):
        host = self.outsiders()[0]
        host.peer.ctx.options = replace(host.peer.ctx.options, archive=True)
        return host

    def until_the_ban(self):
        assert self.swarm.run_until(lambda: LIAR in self.swarm.checker.view.state.banned, 30)

    def blobs(self):
        accuser = self.swarm.hosts[self.case.accuser]
        return [accuser.peer.ctx.held(digest) or accuser.store.read(digest) for digest in self._digests]

    def kept_by(self, host):
        return sum(map(host.store.has, self._digests)) / len(self._digests)


def test_a_wrong_slice_is_kept_by_jurors_and_by_an_archive_with_no_juror_for_a_neighbour():
    trial = Trial()
    others, archive, hosts = trial.outsiders()[1:], trial.archive(), trial.swarm.hosts
    trial.until_the_ban()
    trial.swarm.advance(6)

    assert sum(trial.kept_by(hosts[juror]) == 1 for juror in trial.jurors) >= juries.JURY_VOTES
    assert trial.kept_by(archive) == 1
    assert others and not any(map(trial.kept_by, others))
    assert sum(juror in archive.links for juror in trial.case.panels[0]) == exhibits.SHARING_JURORS
    assert archive.wanted.keys().isdisjoint(trial.jurors)


def test_an_archive_turns_to_the_other_jurors_if_the_first_give_it_nothing():
    trial = Trial()
    archive = trial.archive()
    trial.swarm.partition([archive.number], juries.called(trial.case)[: exhibits.SHARING_JURORS])
    trial.until_the_ban()
    trial.swarm.wait(6)
    assert trial.kept_by(archive) == 1


def test_an_archive_begins_with_a_juror_that_takes_calls():
    hidden = range(24)
    trials = (Trial(hidden=hidden, seed=seed) for seed in range(40))
    trial = next(t for t in trials if juries.called(t.case)[0] in hidden and t.outsiders())
    archive = trial.archive()
    trial.until_the_ban()
    trial.swarm.wait(1)
    assert trial.kept_by(archive) == 1


@pytest.mark.parametrize(("attack", "mesh_peers"), [("bad-slice", PEERS), ("bad-tile", 4)])
def test_everybody_keeps_a_small_exhibit_in_a_mesh_or_if_it_is_one_blob(attack, mesh_peers):
    trial = Trial(attack, mesh_peers)
    trial.until_the_ban()
    trial.swarm.advance(6)
    assert all(trial.kept_by(host) == 1 for host in trial.swarm.hosts[:LIAR])


def test_an_exhibit_that_is_stored_for_another_reason_outlives_that_copy():
    trial = Trial("bad-tile", PEERS)
    honest, blobs = trial.swarm.hosts[:LIAR], trial.blobs()
    for host in honest:
        host.store.write_pack("other", 0, blobs)
    trial.until_the_ban()
    trial.swarm.advance(6)
    for host in honest:
        host.store.delete_packs("other", 1)
    assert all(trial.kept_by(host) == 1 for host in honest)
