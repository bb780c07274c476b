"""The example that streams its data, with batches that take 0.05 s and no processor."""

import time

import records

from swarmgrad.tasks import Setup, Task, task_factory


class Slow(records.Means):
    def gradient(self, parameters, seed, share):
        time.sleep(0.05 * share)
        return super().gradient(parameters, seed, share)


@task_factory
def make(setup: Setup) -> Task:
    return Slow(setup)


make.sharder(records.cut)
make.tests_protocol = True
