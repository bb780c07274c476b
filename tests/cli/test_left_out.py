"""A run that has left out batches says so, and each of its peers fails."""

import json
import os

import pytest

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


def test_a_run_by_epochs_uses_all_its_data_although_too_few_peers_come(collective, write_run):
    found(collective, write_run("epochs = 1"))
    assert train(collective) == (0, "The run has used 225 batches, and its epochs ask for 225.")
    _, count, said = outcome(collective)
    assert not count.never and all("used 225 batches" in text for text in said)


@pytest.mark.parametrize(("allowed", "code"), [(1, 2), (2, 0)])
def test_only_more_than_the_file_allows_is_a_failure(collective, write_run, allowed, code):
    found(collective, write_run("epochs = 1", 40, 1, [5, 9], max_left_out=allowed))
    exited, last = train(collective)
    assert exited == code and "The run has used 38 batches" in last


def test_a_successor_of_an_ended_run_learns_the_batch_that_was_left_out(collective, write_run):
    found(collective, write_run("epochs = 1", 40, 1, [5]))
    assert train(collective)[0] == 2
    collective.succeed("init", write_run("epochs = 1", 40, 1), "--from", collective.folder / "organizer")
    assert train(collective) == (0, "The run has used 40 batches, and its epochs ask for 40.")


def test_a_failed_batch_is_remembered_across_a_restart(collective, write_run):
    found(collective, write_run("epochs = 1", 40, 1, [5]))
    first = train(collective)
    usage, count, said = outcome(collective)
    assert first[0] == 2 and train(collective) == first
    assert (usage["failed"], count.never) == (1, {5})
    for text in first[1], *said:
        assert all(
            words in text for words in ("failed on 1 batch.", "Its number is 5.", "KeyError: 'a rare class'")
        )


@pytest.mark.parametrize("length", ["epochs = 1", "steps = 60"])
def test_a_peer_that_did_not_draw_the_failed_batch_fails_too(collective, write_run, length):
    """The second peer comes after the last step, so it is certain which of the two drew the batch."""
    found(collective, write_run(length, 40, 1, [5]))
    code, last = train(collective)
    assert code == 2 and "Its number is 5." in last
    (line,) = collective.invite()
    organizer = collective.join("organizer", "--stay")
    organizer.until(lambda: organizer.events("started"))
    assert (other := collective.join("a", line)).wait() == 2
    assert "Its number is 5. The error is in the log of each member that computed one" in other.output


def test_the_others_use_the_batches_of_a_peer_that_was_killed(collective, write_run):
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
        peer.finishes().process.terminate()
    assert [peer.wait() for peer in (organizer, *others)] == [0, 0, 0]
    usage, count, _ = outcome(collective)
    assert (usage["used"], count.never) == (600, set())
    assert len({peer.output.splitlines()[-1] for peer in (organizer, *others)}) == 1
