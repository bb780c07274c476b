"""Simulated peers that pay for their work."""

from swarmgrad.lab.promises import Checker
from swarmgrad.lab.simulator import Profile, Simulation

STEPS = 6


def run(cores, scale=1.0, upload=1e9, disturb=lambda _: None):
    profiles = [Profile(0.001, 0.001, 0.001, upload) for _ in range(8)]
    simulation = Simulation(profiles, steps=STEPS, scale=scale, cores=cores)
    Checker(simulation)
    disturb(simulation)
    assert simulation.run_until(lambda: min(map(simulation.step_of, simulation.hosts)) == STEPS, 600)
    return simulation.now, sum(host.cpu_seconds for host in simulation.hosts)


def test_few_cores_set_the_pace_and_are_kept_busy():
    seconds, work = run(0.5)
    assert 0.8 < work / (0.5 * seconds) < 1.02
    assert run(32)[0] < seconds / 3


def test_longer_vectors_cost_more_work():
    assert run(32, scale=10_000)[1] > 3 * run(32)[1]


def test_headers_take_time_on_a_slow_uplink():
    assert run(32, scale=0.001, upload=1e5)[0] > 3 * run(32, scale=0.001)[0]


def test_a_peer_that_crashes_with_work_in_hand_comes_back():
    def restart(simulation):
        simulation.at(1, lambda: simulation.crash(simulation.hosts[3]))
        simulation.at(1.2, lambda: simulation.start(simulation.hosts[3]))

    assert run(0.5, disturb=restart)[0] > 1.2
