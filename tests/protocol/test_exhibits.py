"""Who keeps the exhibits of a ban, above all where peers are not all linked."""

from dataclasses import replace

import pytest
from swarmgrad.protocol.disputes import evidence_backfill, exhibits
from swarmgrad.protocol.jobs import FindBans
from swarmgrad.protocol.rules.membership import membership
from swarmgrad.protocol.rules.trials import cases, evidence, juries

from swarmgrad.lab.simulator.fakes import FakeVerifier
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.node.compute.history import commits
from swarmgrad.protocol.core_jobs import SaveBlobs
from swarmgrad.protocol.effects import Connect, Perform
from swarmgrad.protocol.rules import ledger
from swarmgrad.protocol.types.net_messages import Want

LIAR, PEERS = 63, 64


@pytest.fixture(autouse=True)
def small_juries_in_one_layout(monkeypatch, no_second_chance):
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
        self._archives = set()
        self.jurors = [juror for juror in juries.called(self.case) if juror != LIAR]
        self._digests = [digest for digest, _ in evidence.exhibits(view, cases.accusation_of(self.case))]

    def _tried(self):
        return [case for case in self.swarm.checker.view.state.trials.cases.values() if case.panels]

    def outsiders(self):
        """Peers with no link to anybody who has a part in the case."""
        holders = {*self.case.panels[0], self.case.accuser, *self.case.accused}
        return [host for host in self.swarm.hosts if holders.isdisjoint([host.number, *host.links])]

    def archive(self):
        host = self.outsiders()[0]
        host.peer.ctx.options = replace(host.peer.ctx.options, archive=True)
        self._archives.add(host.number)
        return host

    def until_the_ban(self):
        assert self.swarm.run_until(lambda: LIAR in self.swarm.checker.view.state.membership.banned, 30)

    def blobs(self):
        accuser = self.swarm.hosts[self.case.accuser]
        return [accuser.peer.ctx.blobs.held(digest) or accuser.store.read(digest) for digest in self._digests]

    def restart_without_exhibits(self, host):
        """As if it had been killed between saving the ban and receiving them."""
        self.swarm.crash(host)
        host.store.delete_packs("evidence", self.swarm.checker.view.height)
        assert host.store.height() >= self.swarm.noted("banned")[0]["height"] and not self.kept_by(host)
        self.swarm.archive = host.number in self._archives
        self.swarm.start(host)

    def kept_by(self, host):
        return sum(map(host.store.has, self._digests)) / len(self._digests)


def trial_with_outsiders():
    """Whether any peer is far from the whole jury depends on the draws."""
    return next(trial for seed in range(40) if len((trial := Trial(seed=seed)).outsiders()) >= 2)


def test_a_wrong_slice_is_kept_by_jurors_and_by_an_archive_with_no_juror_for_a_neighbour():
    trial = trial_with_outsiders()
    others, archive, hosts = trial.outsiders()[1:], trial.archive(), trial.swarm.hosts
    trial.until_the_ban()
    trial.swarm.advance(6)

    assert sum(trial.kept_by(hosts[juror]) == 1 for juror in trial.jurors) >= juries.JURY_VOTES
    assert trial.kept_by(archive) == 1
    assert others and not any(map(trial.kept_by, others))
    assert sum(juror in archive.links for juror in trial.case.panels[0]) == exhibits.SHARING_JURORS
    assert archive.wanted.keys().isdisjoint(trial.jurors)


def test_an_accuser_asks_for_the_links_of_all_its_jurors():
    """Others' links share a budget of processor time with any flood."""
    trial = Trial()
    accuser = trial.swarm.hosts[trial.case.accuser]
    assert trial.swarm.run_until(lambda: accuser.peer.ctx.view.state.trials.cases, 5)
    assert set(trial.jurors) - {accuser.number} <= accuser.wanted.keys()


def test_an_archive_turns_to_the_other_jurors_if_the_first_give_it_nothing():
    trial = trial_with_outsiders()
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


def test_an_archive_dials_a_whole_small_jury_at_once(monkeypatch):
    monkeypatch.setattr(exhibits, "SHARING_JURORS", 6)
    trial = trial_with_outsiders()
    archive, dialled = trial.archive(), set()
    trial.swarm.observers.append(
        lambda host, effect: host is archive and isinstance(effect, Connect) and dialled.update(effect.peers)
    )
    trial.swarm.advance(6)
    assert dialled.issuperset(trial.jurors)
    assert trial.kept_by(archive) == 1


def test_an_archive_that_restarts_dials_the_jurors_again_and_other_peers_do_not(monkeypatch):
    monkeypatch.setattr(evidence_backfill, "PAGE_BLOCKS", 1)
    trial = trial_with_outsiders()
    other, archive = trial.outsiders()[1], trial.archive()
    trial.until_the_ban()
    trial.swarm.advance(3, [archive, other])
    for host in other, archive:
        trial.restart_without_exhibits(host)
    trial.swarm.advance(6, [archive, other])
    assert (trial.kept_by(archive), trial.kept_by(other)) == (1, 0)
    assert archive.wanted.keys().isdisjoint(trial.jurors)


def test_an_archive_that_was_cut_off_from_the_jurors_tries_again():
    trial = trial_with_outsiders()
    archive, swarm = trial.archive(), trial.swarm
    swarm.partition([archive.number], {*trial.case.panels[0], trial.case.accuser, LIAR})
    trial.until_the_ban()
    # The run ends, so no block prompts the archive to dial or to hang up.
    swarm.stop_running_peers_at(swarm.step + 3)
    assert swarm.run_until(lambda: swarm.noted("finished", archive), 60)
    assert not trial.kept_by(archive)
    swarm.heal()
    swarm.partition([archive.number], trial.jurors[:1])
    swarm.wait(60)
    assert trial.kept_by(archive) == 1
    assert archive.wanted.keys().isdisjoint(trial.jurors)


@pytest.fixture
def finished_mesh_with_two_bans():
    """Returns the swarm, its honest archives and the digest of each ban's exhibit."""
    # With most others behind NAT, both liars own tiles.
    swarm = WatchedSwarm(14, hostile=[12, 13], attack="bad-tile", archive=True, hidden=range(4, 12))
    assert swarm.run_until(lambda: len(swarm.checker.view.state.membership.banned) == 2, 60)
    swarm.stop_at, honest = swarm.step + 4, swarm.hosts[:12]
    swarm.stop_running_peers_at(swarm.stop_at)
    assert swarm.run_until(lambda: all(swarm.noted("finished", host) for host in honest), 60)
    view, banning = ledger.genesis(swarm.run, swarm.run_id, FakeVerifier()), []
    for commit in commits(honest[0].store):
        view = ledger.accept(view, commit)[1]
        banning += cases.behind_bans(view.news)
    return swarm, honest, [evidence.exhibits(view, cases.accusation_of(case))[0][0] for case in banning]


def test_an_archive_that_lacks_nothing_asks_for_nothing_and_saves_nothing_again(finished_mesh_with_two_bans):
    swarm, honest, _ = finished_mesh_with_two_bans
    wants, jobs = swarm.sent(Want), set()
    swarm.observers.append(lambda _, effect: isinstance(effect, Perform) and jobs.add(type(effect.job)))
    swarm.restart(honest[:1])
    swarm.wait(30)
    assert not any(host in honest for host, _, _ in wants)
    assert FindBans in jobs and SaveBlobs not in jobs


def test_an_exhibit_that_nobody_has_holds_up_nothing_and_is_asked_for_ever_more_rarely(
    finished_mesh_with_two_bans,
):
    swarm, (archive, *others), (lost, kept) = finished_mesh_with_two_bans
    blob = archive.store.read(kept)
    for host in swarm.hosts:
        host.store.delete_packs("evidence", swarm.checker.view.height)
        host.peer.ctx.blobs.release([lost, kept])
    others[0].store.write_pack("evidence", 0, [blob])
    wants = swarm.sent(Want)
    swarm.restart([archive])
    assert swarm.run_until(lambda: len(swarm.noted("finished", archive)) == 2, 2)
    swarm.wait(60)
    assert archive.store.has(kept) and not archive.store.has(lost)

    asking = []
    for _ in range(120):
        wants.clear()
        swarm.wait(10)
        asking.append(any(host is archive for host, _, _ in wants))
    assert 0 < sum(asking[60:]) <= 5 < sum(asking[:60])


def test_an_archive_finds_bans_on_separate_pages_and_saves_each_exhibit_once(
    monkeypatch, finished_mesh_with_two_bans
):
    monkeypatch.setattr(evidence_backfill, "PAGE_BLOCKS", 1)
    swarm, (archive, *_), digests = finished_mesh_with_two_bans
    assert len({ban["height"] for ban in swarm.noted("banned")}) == 2
    archive.store.delete_packs("evidence", swarm.checker.view.height)
    jobs = []
    swarm.observers.append(lambda _, effect: isinstance(effect, Perform) and jobs.append(type(effect.job)))
    swarm.restart([archive])
    swarm.wait(120)
    assert all(map(archive.store.has, digests)) and jobs.count(SaveBlobs) == 2
