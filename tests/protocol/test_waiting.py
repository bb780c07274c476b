"""What a hostile or overloaded peer can make the others wait for, or pay for. All times are simulated."""

from collections import Counter, defaultdict

from swarmgrad.protocol.types.statements import Input

from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.attacks.harness import statement_in
from swarmgrad.lab.promises import Checker
from swarmgrad.lab.simulator import Profile, Rules, Simulation
from swarmgrad.lab.simulator.fakes import MemoryStore
from swarmgrad.protocol import effects as fx
from swarmgrad.protocol.consensus.pacemaker import Pacemaker
from swarmgrad.protocol.types.net_messages import Give
from swarmgrad.protocol.types.sync_messages import Commits


def swarm(peers, attack="", hostile=(), **options):
    profiles = [Profile(delay_seconds=0.03) for _ in range(peers)]
    for number in hostile:
        profiles[number].parts = parts_for(attack, first_step=4, settings={}, allies=hostile)
    simulation = Simulation(profiles, seed=2, steps=1000, **options)
    return simulation, Checker(simulation, frozenset(hostile))


def advance(simulation, step):
    assert simulation.run_until(lambda: simulation.step_of(simulation.hosts[0]) >= step, 600)


def commits(simulation):
    return [note.fields for _, peer, note in simulation.notes if peer == 0 and note.event == "committed"]


def test_two_proposals_end_a_round_without_a_timeout(monkeypatch):
    overdue, remind = set(), Pacemaker._remind
    monkeypatch.setattr(Pacemaker, "_remind", lambda it: (overdue.add(it._stage.view.height), remind(it)))
    simulation, checker = swarm(21, "twin-blocks", [18, 19, 20], rules=Rules(mesh_peers=4))
    views = {}
    simulation.observers.append(lambda *_: views.setdefault(checker.view.height, checker.view))
    advance(simulation, 60)
    blocks = commits(simulation)[4:]
    usual = sorted(block["marks"]["commit"] for block in blocks)[len(blocks) // 2]
    # An honest leader's round fails too, now and then, when nobody is drawn to audit.
    divided = [b for b in blocks if b["round"] and views[b["height"]].leader(0) >= 18]
    # A hostile second leader can cost a timeout of its own, by keeping its proposal from some.
    mended = [b for b in divided if b["round"] == 1 and views[b["height"]].leader(1) < 18]
    assert mended and overdue.isdisjoint(b["height"] for b in mended)
    assert sum(b["marks"]["commit"] for b in mended) < 1.6 * usual * len(mended)
    at = {
        (note.event, note.fields["height"]): time
        for time, peer, note in reversed(simulation.notes)
        if peer == 0 and note.event in ("round", "committed")
    }
    for block in divided:
        proposed = at["committed", block["height"]] - block["marks"]["commit"] + block["marks"]["proposal"]
        assert at["round", block["height"]] - proposed < 0.6 * usual


def test_a_voter_gets_about_one_aggregate_a_step_from_each_peer():
    simulation, _ = swarm(7, "greedy", [6], options={"floats": 9_000_000})
    served = defaultdict(list)

    def observe(host, effect):
        if isinstance(effect, fx.Send) and isinstance(effect.message, Give) and 6 in effect.to:
            served[host.number, host.peer.ctx.view.height].append(effect.blob.size)

    simulation.observers.append(observe)
    advance(simulation, 6)
    aggregate = 9_000_000 // 2
    assert aggregate / 2 < max(map(sum, served.values()))
    # The blob that ends a ration goes out whole. It may be a tile's inputs, which outweigh an aggregate.
    assert max(sum(sizes[:-1]) for sizes in served.values()) < 1.1 * aggregate
    assert max(sizes[-1] for sizes in served.values()) < 3 * aggregate


def test_one_page_of_the_ledger_is_not_sent_to_a_peer_without_end():
    simulation, _ = swarm(7, "greedy", [6])
    pages = Counter()

    def observe(host, effect):
        if isinstance(effect, fx.Send) and isinstance(effect.message, Commits) and effect.message.start == 1:
            pages[host.number] += 6 in effect.to

    simulation.observers.append(observe)
    advance(simulation, 30)
    assert 1 <= max(pages.values()) <= 3


def test_tiles_with_too_few_inputs_lead_to_a_new_height_without_a_timeout():
    simulation, checker = swarm(16)

    def deafen(peer):
        handle = peer.handle

        def without_inputs(event, now):
            given = statement_in(event.message) if isinstance(event, fx.Received) else None
            return handle(fx.Tick() if isinstance(given, Input) and given.height == 9 else event, now)

        peer.handle = without_inputs

    for host in simulation.hosts:
        deafen(host.peer)
    advance(simulation, 10)
    assert checker.blocks[8].redraw
    marks = commits(simulation)[8]["marks"]
    assert marks["commit"] - marks["slice"] < 1


def test_a_voter_that_comes_back_without_its_disk_is_not_rationed():
    simulation, _ = swarm(3, options={"floats": 9_000_000})
    advance(simulation, 12)
    host, step_seconds = simulation.hosts[2], simulation.hosts[0].peer.ctx.step_seconds
    simulation.crash(host)
    host.store = MemoryStore()
    start = simulation.now
    simulation.start(host)
    assert simulation.run_until(lambda: simulation.step_of(host) >= 12, 600)
    assert simulation.now - start < 4 * step_seconds


def computing_swarm(peers):
    simulation = Simulation([Profile(1) for _ in range(peers)], seed=2, steps=1000)
    return simulation, Checker(simulation, frozenset())


def test_inputs_that_a_quarter_drop_at_once_are_not_waited_for_as_long_again_as_the_rest():
    simulation, checker = computing_swarm(12)
    advance(simulation, 5)
    for host in [host for host in simulation.hosts[1:] if host.number != checker.view.leader(0)][:3]:
        simulation.pause(host)
    advance(simulation, 6)
    marks = commits(simulation)[5]["marks"]
    assert marks["inputs"] < 2 * marks["gradient"]
