"""How the founder times a gradient."""

import time

import pytest

from swarmgrad.tasks.founding.stopwatch import Stopwatch
from swarmgrad.tasks.rounds.local_optimizer import LocalOptimizer

torch = pytest.importorskip("torch")


@pytest.mark.parametrize(("local_steps", "seconds"), [(1, 25), (8, 25 + 3)])
def test_a_part_of_a_large_batch_is_timed_for_the_whole(founder, story, monkeypatch, local_steps, seconds):
    """On this clock a row takes a second, or half in plain PyTorch, and the optimizer's step takes three."""
    from swarmgrad.tasks.builtin import language_model
    from swarmgrad.tasks.exact import is_exact

    options = {"width": 32, "layers": 1, "context": 16, "batch": 25, "arithmetic": "exact"}
    task, spent = founder.task("text", story, local_steps=local_steps, **options), []
    initial, loss = task.initial(), language_model.LanguageModelTask.window_loss

    def timed(task, model, windows):
        spent.append(len(windows) * (1 if is_exact() else 0.5))
        return loss(task, model, windows)

    monkeypatch.setattr(language_model.LanguageModelTask, "window_loss", timed)
    monkeypatch.setattr(LocalOptimizer, "step", lambda *_: spent.append(3))
    monkeypatch.setattr(time, "process_time", lambda: sum(spent))
    monkeypatch.setattr(language_model, "TIMED_TOKENS", 7 * 16)
    monkeypatch.setattr(language_model, "TIMED_PRODUCTS", 0)
    (stopwatch := Stopwatch()).time(task, initial, 0)
    assert max(spent) == 7
    assert (stopwatch.seconds, stopwatch.plain_share) == pytest.approx((seconds, 12.5 / seconds))


def test_plain_pytorch_is_timed_with_its_own_loss(founder, story, monkeypatch):
    """The careful loss is slower, and would make a swarm seem worth more than it is."""
    task, asked, own = founder.task("text", story, width=32, layers=1), [], torch.nn.functional.cross_entropy
    initial = task.initial()
    monkeypatch.setattr("torch.nn.functional.cross_entropy", lambda *given: asked.append(1) or own(*given))
    for way in (ways := task.ordinary_gradients(initial, bytes(32), 1.0)):
        way()
    task.loss(initial)
    assert len(asked) == len(ways) > 0


def test_plain_pytorch_is_timed_in_bfloat16_where_the_processor_has_it(founder, story, monkeypatch):
    """In float32 alone it would seem slower than it is, and a swarm would seem worth more."""
    task, types = founder.task("text", story, width=32, layers=1), set()
    initial, linear = task.initial(), torch.nn.Linear.forward
    monkeypatch.setattr(torch.cpu, "_is_avx512_bf16_supported", lambda: True)
    monkeypatch.setattr(
        torch.nn.Linear, "forward", lambda *given: types.add((y := linear(*given)).dtype) or y
    )
    for way in task.ordinary_gradients(initial, bytes(32), 1.0):
        way()
    assert types == {torch.float32, torch.bfloat16}
