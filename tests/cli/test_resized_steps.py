"""A run by epochs keeps enough steps, and keeps its place in the schedule when they get another size."""

import re
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from swarmgrad.errors import UserError
from swarmgrad.node.amending.consent import reason_to_ask
from swarmgrad.node.amending.drafting import read_change
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.settings import Settings
from swarmgrad.numeric.rates import learning_rate
from swarmgrad.protocol.rules.state import Queue, Training
from swarmgrad.protocol.types.amendments import Change, Edition, with_edition
from swarmgrad.protocol.types.records import encode
from swarmgrad.protocol.types.run import Origin, Workload
from tests.cli.test_amend_files import FITTED, RECORDS
from tests.cli.test_amend_files import desk as desk
from tests.protocol.bench import Bench


def file(step_batches, optimizer=""):
    return f"epochs = 12\n{RECORDS}[rules]\nstep_batches = {step_batches}\n[optimizer]\n{optimizer}"


def rates(spec, step_batches):
    return [learning_rate(spec, batches / step_batches, 0) for batches in range(0, 2400, 40)]


def after(step, step_batches):
    return Training(step=step, checkpoint=(0, b""), queue=Queue(counted=step * step_batches))


@pytest.mark.parametrize("size", [2, 24])
@pytest.mark.parametrize(
    "named",
    [
        "",
        "warmup_steps = 60",
        "decay_steps = 300",
        'schedule = "wsd"\ncooldown_steps = 240',
        "schedule = [[0, 1.0], [120, 1.0], [126, 0.1]]",
    ],
)
def test_each_batch_keeps_its_rate_under_an_amendment_and_in_a_successor(desk, named, size):
    old = desk.found(file(4, named))
    if named:
        for attempt in desk.amended, lambda text: desk.charter(text, old):
            with pytest.raises(UserError, match="To keep the run at its place") as refusal:
                attempt(file(size, named))
        edit = re.search(r"set (.*) under \[optimizer\]", str(refusal.value))[1]
        named = "\n".join([*named.splitlines()[:-1], edit])
    new, successor = desk.amended(file(size, named)), desk.charter(file(size, named), old)
    for spec in new.optimizer, successor.optimizer, desk.charter(file(size, named), new).optimizer:
        assert rates(spec, size) == pytest.approx(rates(old.optimizer, 4))
    for step in 0, 10, 150, 590:
        assert bool(reason_to_ask(Settings(), new, after(step, 4))) == (size < 4)


@pytest.mark.parametrize("named", ["", "schedule = [[0, 1.0], [120, 1.0], [126, 0.1]]"])
def test_a_change_that_turns_the_schedule_back_needs_each_volunteers_word(desk, named):
    by_epochs = desk.found(file(4, named))
    by_steps = replace(by_epochs, rules=replace(by_epochs.rules, workload=Workload(4, 4)))
    larger = with_edition(by_epochs, Edition(1, 150, encode(Change(workload=Workload(16, 4, 2400)))))
    counted = with_edition(by_steps, Edition(1, 150, encode(Change(workload=Workload(4, 4, 2400)))))
    assert "higher rate" in reason_to_ask(Settings(), larger, after(150, 4))
    assert "higher rate" in reason_to_ask(Settings(), counted, after(150, 1))
    assert not reason_to_ask(Settings(), counted, after(150, 4))
    assert not reason_to_ask(Settings(any_rates=True), larger, after(150, 4))


@pytest.mark.parametrize(("epochs", "step_batches"), [(0.1, 2), (3, 6), (100, 36)])
def test_many_expected_members_leave_a_run_by_epochs_enough_steps(desk, epochs, step_batches):
    charter = desk.charter(f"epochs = {epochs}\n{RECORDS}[expect]\npeers = 40\n", None)
    assert charter.rules.workload.step_batches == step_batches


def test_one_crew_can_fill_a_scripts_step_however_many_were_expected(desk):
    desk.write_script(80)
    workload = desk.charter(f"{FITTED}[expect]\npeers = 60\n[rules]\nstep_batches = 8", None).rules.workload
    assert workload.job_batches == 8


def test_an_amendment_does_not_end_a_run_by_epochs_that_are_used_up(desk, monkeypatch):
    desk.found(f"epochs = 3\n{RECORDS}")
    view = Reader.view

    def later(reader):
        (found := view(reader)).state.training.queue.counted = 400
        return found

    monkeypatch.setattr(Reader, "view", later)
    with pytest.raises(UserError, match=r"used 400 batches already.*--end"):
        desk.amended(f"epochs = 2\n{RECORDS}")
    assert desk.amended(f"epochs = 2.5\n{RECORDS}").rules.workload.total_batches == 500


def test_epochs_do_not_change_the_length_of_a_migrated_run_that_counts_steps(desk):
    run = desk.found(f"steps = 600\n{RECORDS}")
    reader = SimpleNamespace(
        run=replace(run, origin=Origin(bytes(32), 1), nonce=b""), home=desk.home, view=lambda: Bench(1).view
    )
    with pytest.raises(UserError, match="give steps = 600"):
        read_change(desk.write(f"epochs = 1\n{RECORDS}"), reader, desk.home, 1, print)
