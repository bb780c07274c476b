"""A run that has left out batches says so, fails, and tells its organizer how to use the rest."""

import json
import os
import re

import pytest

from tests.cli.test_stragglers import setting_up
from tests.counting.count import FOLDER, OPTIMIZER, Count


@pytest.fixture
def write_run(collective):
    collective.environment["PYTHONPATH"] += os.pathsep + str(FOLDER)

    def write(length, batches=225, peers=4, failing=(), **rules):
        (collective.folder / "data").write_text(str(batches))
        task = {"name": "tally:make", "data": "data", "failing": failing}
        tables = {"task": task, "optimizer": OPTIMIZER, "expect": {"peers": peers}, "rules": rules}
        lines = ['name = "tally"', length]
        for title, table in tables.items():
            lines += [f"[{title}]", *(f"{key} = {json.dumps(value)}" for key, value in table.items())]
        (file := collective.folder / "run.toml").write_text("\n".join(lines))
        return file

    return write


def found(collective, file):
    collective.succeed(
        "init", file, "--home", collective.folder / "organizer", "--address", collective.address()
    )


def train(collective):
    """Alone and to the end. Returns the exit code and the last line."""
    organizer = collective.join("organizer")
    return organizer.wait(), organizer.output.splitlines()[-1]


def outcome(collective):
    """The usage by `status`, the count from an export, and what both commands say."""
    home, model = collective.folder / "organizer", collective.folder / "model.safetensors"
    said = collective.succeed("status", home), collective.succeed("export", home, model)
    usage, count = json.loads(collective.succeed("status", home, "--json"))["usage"], Count.of_export(model)
    assert count.false_figures(usage) == []
    return usage, count, said


def test_too_few_peers_fail_a_run_by_epochs_and_its_advice_uses_the_rest(collective, write_run):
    found(collective, write_run("epochs = 1"))
    code, last = train(collective)
    usage, count, said = outcome(collective)
    assert (code, usage["used"], usage["unreached"], len(count.never)) == (2, 57, 168, 168)
    for text in last, *said:
        assert "used 57 batches, and its epochs ask for 225" in text and "came to 168 batches" in text

    steps = re.search(r"replaces `epochs` by `(steps = \d+)` .* `swarmgrad init RUN.toml --from HOME`", last)[
        1
    ]
    collective.succeed("init", write_run(steps), "--from", collective.folder / "organizer")
    assert train(collective) == (0, "The run has used 225 batches, and one pass over its data has 225.")
    usage, count, _ = outcome(collective)
    assert count.unnamed(usage) == set()


@pytest.mark.parametrize(
    ("length", "settings", "code"),
    [
        ("epochs = 1", {"peers": 1}, 0),
        ("epochs = 0.5", {"peers": 1}, 0),
        ("epochs = 1", {"peers": 2, "max_left_out": 20}, 0),
        ("epochs = 1", {"peers": 2, "max_left_out": 19}, 2),
        ("steps = 20", {}, 0),
    ],
)
def test_only_more_than_the_file_allows_is_a_failure(collective, write_run, length, settings, code):
    found(collective, write_run(length, 40, **settings))
    exited, last = train(collective)
    assert exited == code and "The run has used" in last


def test_a_failed_batch_is_remembered_across_a_restart(collective, write_run):
    found(collective, write_run("epochs = 1", 40, 1, [5]))
    first = train(collective)
    usage, count, said = outcome(collective)
    assert first[0] == 2 and train(collective) == first
    assert (usage["failed"], count.never) == (1, {5})
    for text in first[1], *said:
        assert "failed on 1 batch, including number 5" in text and "KeyError: 'a rare class'" in text


UNRECORDED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the ledger has no failed batches")


@pytest.mark.parametrize("length", ["epochs = 1", pytest.param("steps = 40", marks=UNRECORDED)])
def test_a_peer_that_did_not_draw_the_failed_batch_fails_too(collective, write_run, length):
    """The second peer comes after the last step, so it is certain which of the two drew the batch."""
    with setting_up():
        found(collective, write_run(length, 40, 1, [5]))
        code, last = train(collective)
        assert code == 2 and "failed on 1 batch, including number 5" in last
        (line,) = collective.invite()
        organizer = collective.join("organizer", "--stay")
        organizer.until(lambda: organizer.events("started"))
        code = (other := collective.join("a", line)).wait()
        assert "The run has used" in other.output, other.output
    assert code == 2


def test_every_peer_accounts_for_the_batches_of_one_that_was_killed(collective, write_run):
    found(collective, write_run("epochs = 1", 600, min_peers=4))
    organizer = collective.join("organizer")
    organizer.until(lambda: organizer.events("started"))
    victim, *others = (
        collective.join(name, line, "--address", collective.address())
        for name, line in zip("abc", collective.invite(3), strict=True)
    )
    victim.until(lambda: victim.step >= 5)
    victim.process.kill()
    for peer in organizer, *others:
        peer.until(lambda peer=peer: peer.events("finished"))
        peer.process.terminate()
    assert [peer.wait() for peer in (organizer, *others)] == [2, 2, 2]
    usage, count, _ = outcome(collective)
    assert usage["unreached"] and count.never
    assert len({peer.output.splitlines()[-1] for peer in (organizer, *others)}) == 1
