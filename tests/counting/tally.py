"""A task whose weights show how often, how much and at what weight each batch has counted.

It needs plain SGD at a constant rate of 1. The data file holds the number of batches. The option `failing`
lists batches on which the task raises an error.
"""

import numpy as np

from swarmgrad.tasks import BatchData, Task, task_factory

COPIES = 48
"""Every batch is marked all along the vector, so a gradient of which only some slices counted shows."""
SLOTS = 4
"""A draw's seed picks one in each copy, so two draws of a batch stay apart in most copies."""


class Tally(Task):
    bit_reproducible = portable_initial = True

    def __init__(self, setup):
        self._setup, self._failing = setup, setup.options.get("failing", ())
        self._shape = COPIES, setup.dataset.batches * setup.local_steps, SLOTS, 2

    def initial(self):
        return np.zeros(self._shape, np.float32).ravel()

    def gradient(self, parameters, seed, share):
        """A part of a batch is scaled by its share. The first mark shrinks with that, and the second not."""
        if (number := int.from_bytes(self._setup.batch(seed))) in self._failing:
            raise KeyError("a rare class")
        marks = np.zeros(self._shape, np.float32)
        slots = np.random.default_rng(list(seed)).integers(SLOTS, size=COPIES)
        marks[np.arange(COPIES), number, slots] = -1, -1 / share
        return marks.ravel()

    def loss(self, parameters):
        return 1.0


@task_factory
def make(setup):
    return Tally(setup)


@make.sharder
def cut(files):
    for number in range(int(files[0].read_text())):
        yield BatchData(number.to_bytes(4))
