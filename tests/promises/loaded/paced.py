"""The witness task, with batches that take 0.1 s and no processor."""

import time

from witness import FLOATS, Bowl

from swarmgrad.tasks import Setup, Task, task_factory


class Paced(Bowl):
    def gradient(self, parameters, seed, share):
        time.sleep(0.1 * share)
        return super().gradient(parameters, seed, share)


@task_factory
def make(setup: Setup) -> Task:
    return Paced(FLOATS)


make.tests_protocol = True
