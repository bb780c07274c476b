"""Looking for distant voters while the ledger stands still."""

from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol.effects import Send
from swarmgrad.protocol.types.net_messages import Routed
from swarmgrad.protocol.types.run import Rules
from swarmgrad.protocol.types.sync_messages import Poll, Status
from swarmgrad.protocol.wire import read_sent

PEERS = 64


def slow_swarm():
    """Its first step takes a minute, and most of its pairs have no link."""
    return Simulation(
        [Profile(gradient_seconds=60) for _ in range(PEERS)], floats=300, rules=Rules(mesh_peers=8)
    )


def paused_by_silence(simulation):
    return {number for _, number, note in simulation.notes if "reachable" in note.fields.get("reason", "")}


def test_a_slow_step_makes_nobody_ask_or_pause():
    simulation, asked = slow_swarm(), set()
    simulation.run_until(lambda: False, 5)

    def watch(host, effect):
        routed = effect.message if isinstance(effect, Send) else None
        if isinstance(routed, Routed) and isinstance(read_sent(routed.signed), Poll):
            asked.add((routed.signed.signer, routed.to))

    simulation.observers.append(watch)
    simulation.run_until(lambda: False, 25)
    assert not asked
    assert not paused_by_silence(simulation)


def test_the_sample_grows_until_each_peer_knows_that_half_are_gone():
    simulation = slow_swarm()
    simulation.run_until(lambda: False, 5)
    for host in simulation.hosts[PEERS // 2 :]:
        simulation.crash(host)
    simulation.run_until(lambda: False, 30)
    assert paused_by_silence(simulation) == set(range(PEERS // 2))


def test_only_a_late_status_shows_a_full_disk():
    swarm = WatchedSwarm(4)
    swarm.advance(2)
    ctx, poll = swarm.hosts[0].peer.ctx, swarm.hosts[0].peer.follower.poll
    unsaved = Status("tell", ctx.view.height, saved_height=ctx.view.last_height - 1)
    poll.hear(1, unsaved)
    ctx.now += 30
    poll.hear(2, unsaved)
    assert poll.full - {0} == {2}
