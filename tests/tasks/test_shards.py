import re

import pytest

from swarmgrad.tasks.shards import BatchData, write_data


@pytest.mark.parametrize("contents", [[b"plain"], [BatchData(b"batch")] * 3])
def test_cutting_data_again_leaves_sound_shards_alone_and_mends_the_others(tmp_path, contents):
    """A new file is not on the disk yet, so a power cut would take the earlier run's data with it."""
    write_data(contents, tmp_path)
    (shard,) = tmp_path.iterdir()
    with shard.open("rb") as held:
        content, first = held.read(), shard.stat().st_ino
        write_data(contents, tmp_path)
        assert shard.stat().st_ino == first and list(tmp_path.iterdir()) == [shard]
    shard.write_bytes(content[:-1])
    write_data(contents, tmp_path)
    assert shard.read_bytes() == content


def rounds_of(folder, count, earlier=None):
    """The dataset of so many numbered batches in rounds of four, and the numbers in its last round."""
    batches = [BatchData(b"<%03d>" % number) for number in range(count)]
    dataset = write_data(batches, folder, 4, earlier=earlier)[1]
    last = (folder / dataset.shard(dataset.shards - 1).name.hex()).read_bytes()
    return dataset, [int(number) for number in re.findall(rb"<(\d{3})>", last)][-4:]


def test_the_last_round_is_filled_with_different_batches_unless_the_run_has_its_data_already(tmp_path):
    assert rounds_of(tmp_path, 65)[1] == [64, 0, 1, 2]
    released = write_data([BatchData(b"<%03d>" % min(n, 64)) for n in range(68)], tmp_path, 4)[1]
    assert rounds_of(tmp_path, 65, released) == (released, [64] * 4)
    assert rounds_of(tmp_path, 66, released)[1] == [64, 65, 0, 1]
