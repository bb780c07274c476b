import os

# Before NumPy and PyTorch load. A pool with a thread for each core spins on small arrays, for up to 20 times
# the processor time, and starves the other tests' swarms. A test of several threads asks for them itself.
os.environ.update(dict.fromkeys(("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS"), "1"))

from swarmgrad.crypto.hashing import derive
from swarmgrad.lab.simulator import simulation


def pytest_addoption(parser):
    purpose = "other leaders, seats and juries in each simulation, to find tests that pass by luck"
    parser.addoption("--draw", type=int, default=0, help=purpose)


def pytest_configure(config):
    if draw := config.getoption("draw"):
        simulation.seeded_id = lambda seed: derive("another run", seed, draw)
