"""Who keeps the exhibits of a ban where peers are not all linked."""

from dataclasses import replace

from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import cases, evidence, juries
from swarmgrad.protocol.effects import Connect


def test_a_wrong_slice_is_kept_by_jurors_and_by_an_archive_with_no_juror_for_a_neighbour(monkeypatch):
    for name, value in {"JURY_SIZE": 5, "JURY_VOTES": 3}.items():
        monkeypatch.setattr(juries, name, value)
    swarm = WatchedSwarm(64, hostile=[63], attack="bad-slice", rules={"mesh_peers": 4})

    def cases_with_juries():
        return [case for case in swarm.checker.view.state.cases.values() if case.panels]

    assert swarm.run_until(cases_with_juries, 30)
    case, view = cases_with_juries()[0], swarm.checker.view
    grid = view.grid
    holders = {*case.panels[0], case.accuser, *case.accused}
    near = holders.union(*map(grid.neighbours, holders))
    archive, other = [swarm.hosts[peer] for peer in sorted(grid.voters - near)[:2]]
    archive.peer.ctx.options = replace(archive.peer.ctx.options, archive=True)
    dialled = set()
    swarm.observers.append(
        lambda host, effect: host is archive and isinstance(effect, Connect) and dialled.update(effect.peers)
    )
    swarm.advance(6)

    assert 63 in swarm.checker.view.state.banned
    tiles = [digest for digest, _ in evidence.exhibits(view, cases.accusation_of(case))]
    assert dialled.issuperset(juries.called(case))
    assert all(map(archive.store.has, tiles))
    assert not any(map(other.store.has, tiles))
