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
