"""Several local steps for each contribution: what they compute, who may use them, and their audits."""

import numpy as np
import pytest

from swarmgrad.errors import UserError
from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.lab.simulator.fakes import FakeIdentity
from swarmgrad.node.setup.founding import found
from swarmgrad.node.setup.runfile import RunFile
from swarmgrad.protocol.types.run import decode_run
from swarmgrad.protocol.types.signing import member_of
from swarmgrad.tasks import Task
from swarmgrad.tasks.local_steps import LocalSteps

TINY_TEXT = 'name = "text"\nwidth = 16\nlayers = 1\ncontext = 16\nbatch = 4\n'


class Bowl(Task):
    def __init__(self):
        self.calls = []

    def initial(self):
        return np.float32([3, -4, 0])

    def gradient(self, parameters, seed, share):
        self.calls.append((parameters.copy(), seed, share))
        return parameters.copy()

    def loss(self, parameters):
        return float(parameters @ parameters / 2)


def found_run(folder, task, rest=""):
    (folder / "run.toml").write_text(f'name = "n"\nsteps = 10\n[task]\n{task}\n{rest}')
    charter = RunFile(folder / "run.toml").charter(folder / "shards")
    return decode_run(found(charter, folder / "shards", [member_of(FakeIdentity(bytes(32)), "")])[0].encode())


def test_each_step_takes_a_new_batch_from_where_the_last_one_led():
    bowl = Bowl()
    start = bowl.initial()
    start.flags.writeable = False
    path = LocalSteps(bowl, 3, 0.1).gradient(start, b"seed", 0.5)
    points, seeds, shares = zip(*bowl.calls, strict=True)
    assert len(set(seeds)) == 3 and shares == (0.5,) * 3
    assert np.allclose(points[1], start - 0.1 * start / (np.abs(start) + np.sqrt(25 / 3)))
    assert bowl.loss(start - 0.1 * path) < bowl.loss(points[2]) < bowl.loss(points[1])


def test_a_gradient_of_zero_leads_nowhere():
    assert not LocalSteps(Bowl(), 2, 0.1).gradient(np.zeros(3, np.float32), b"", 1).any()


def test_the_run_file_fixes_the_count_and_the_organizers_rate(tmp_path):
    run = found_run(tmp_path, f"{TINY_TEXT}local_steps = 3", "[optimizer]\nlearning_rate = 0.002")
    assert (run.task.local_steps, run.task.local_optimizer.learning_rate) == (3, 0.002)
    assert (run.optimizer.name, run.optimizer.learning_rate) == ("sgd", 0.002)


@pytest.mark.parametrize("count", ["0", "9", "2.5", "true", '"4"'])
def test_a_bad_count_is_refused(tmp_path, count):
    with pytest.raises(UserError, match="whole number from 1 to 8"):
        found_run(tmp_path, f'name = "synthetic"\nlocal_steps = {count}')


def test_a_model_with_running_statistics_is_refused():
    class Normed(Bowl):
        buffer_floats = 1

    with pytest.raises(UserError, match="remove local_steps"):
        LocalSteps(Normed(), 2, 0.1)


def test_auditors_and_jurors_repeat_the_steps():
    options = {"floats": 300, "local_steps": 3}
    skirmish = Skirmish("sign-flip", 14, steps=100, task_options=options).run_until_caught()
    assert skirmish.banned.keys() == skirmish.attackers >= skirmish.suspended.keys()
    task, model = skirmish.simulation.task, skirmish.simulation.hosts[0].engine.model
    assert isinstance(task, LocalSteps) and task.loss(model.parameters) < task.loss(task.initial())
