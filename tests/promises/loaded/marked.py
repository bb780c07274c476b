"""The paced task, but its weights show how often each batch has counted, under plain SGD at a rate of 1."""

import numpy as np
from checker.record import MARKS
from paced import Paced

from swarmgrad.tasks import BatchData, Setup, Task, task_factory


class Marked(Paced):
    def __init__(self, setup):
        self._setup, self._shape = setup, (MARKS, setup.dataset.batches * setup.local_steps, 2)
        super().__init__(int(np.prod(self._shape)))

    def slope(self, parameters, seed):
        """Every other value is noise, which keeps the radii far wider than a mark."""
        marks = super().slope(self.bottom, seed).reshape(self._shape)
        marks[:, :, 0] = 0
        marks[:, int.from_bytes(self._setup.batch(seed)), 0] = -1
        return marks.ravel()

    def loss(self, parameters):
        return 1.0


@task_factory
def make(setup: Setup) -> Task:
    return Marked(setup)


@make.sharder
def cut(files):
    for number in range(int(files[0].read_text())):
        yield BatchData(number.to_bytes(4))


make.tests_protocol = True
