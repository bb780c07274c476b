from swarmgrad.crypto.hashing import derive
from swarmgrad.lab.simulator import simulation


def pytest_addoption(parser):
    purpose = "other leaders, seats and juries in each simulation, to find tests that pass by luck"
    parser.addoption("--draw", type=int, default=0, help=purpose)


def pytest_configure(config):
    if draw := config.getoption("draw"):
        simulation.seeded_id = lambda seed: derive("another run", seed, draw)
