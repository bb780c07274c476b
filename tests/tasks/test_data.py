import json
import tracemalloc

import numpy as np
import pytest

from swarmgrad.crypto.hashing import digest
from swarmgrad.errors import UserError
from swarmgrad.tasks.corpus import Corpus, cut_corpus
from swarmgrad.tasks.shards import MAX_SHARD_BYTES, write_shards

pytest.importorskip("torch")
DOCUMENTS = [f"Document {n}: naïve\n\ntext." for n in range(4000)]
CLEAN = {
    "a.txt": "\n\n".join(DOCUMENTS),
    "a.jsonl": "\n".join(json.dumps({"id": 1, "text": text}, ensure_ascii=False) for text in DOCUMENTS),
}


@pytest.fixture
def shards_of(founder, tmp_path):
    def prepare(name, content, **options):
        (tmp_path / name).write_bytes(content if isinstance(content, bytes) else content.encode())
        return founder.prepare("text", tmp_path / name, **options).shards

    return prepare


@pytest.mark.parametrize("name", CLEAN)
@pytest.mark.parametrize(
    "save",
    [lambda s: s.replace("\n", "\r\n"), lambda s: "\ufeff" + s, lambda s: f"\n \n{s}" + "\n" * 200_000],
    ids=["crlf", "bom", "blank lines"],
)
def test_files_as_people_save_them_give_the_same_shards(shards_of, name, save):
    assert shards_of(name, save(CLEAN[name])) == shards_of("clean.txt", CLEAN["a.txt"])


def test_blank_lines_and_empty_records_are_skipped(shards_of):
    messy = CLEAN["a.jsonl"].replace("\n", '\n\n{"text": null}\n{"text": " "}\n')
    assert shards_of("a.jsonl", messy) == shards_of("a.txt", CLEAN["a.txt"])


def test_parquet_gives_the_same_shards(founder, shards_of, tmp_path):
    arrow, parquet = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
    path = tmp_path / "a.parquet"
    parquet.write_table(arrow.table({"body": [None, *DOCUMENTS]}), path, row_group_size=999)
    assert founder.prepare("text", path, field="body").shards == shards_of("a.txt", CLEAN["a.txt"])
    with pytest.raises(UserError, match=r"no field 'text'.*body"):
        founder.prepare("text", path)
    with pytest.raises(UserError, match="not a readable Parquet"):
        shards_of("b.parquet", path.read_bytes()[:-20])


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("a.txt", "", "no text"),
        ("a.txt", "\ufeff \r\n", "no text"),
        ("a.txt", "short", "too short"),
        ("a.txt", ("é" * 999).encode("latin-1"), "not UTF-8"),
        ("a.txt", ("a" * 999).encode("utf-16-le"), "not UTF-8"),
        ("a.jsonl", '{"text": "a"}\n\n{"text": ', "line 3"),
        ("a.json", '[{"text": "a"}]', "one on each line"),
        ("a.jsonl", '{"body": "a"}', "no field 'text'"),
        ("a.jsonl", '{"text": 5}', "not text"),
    ],
    ids=range(9),
)
def test_bad_data_gets_one_line(shards_of, name, content, message):
    with pytest.raises(UserError, match=message) as caught:
        shards_of(name, content)
    assert "\n" not in str(caught.value)


def test_folders_are_read_without_hidden_files(founder, story, tmp_path):
    folder = tmp_path / "folder"
    with pytest.raises(UserError, match="does not exist"):
        founder.prepare("text", folder)
    (folder / "inner").mkdir(parents=True)
    (folder / ".hidden").write_bytes(b"\xff")
    with pytest.raises(UserError, match="no files"):
        founder.prepare("text", folder)
    (folder / "inner/story.txt").write_bytes(story.read_bytes())
    assert founder.prepare("text", folder) == founder.prepare("text", story)


def test_a_large_file_without_line_ends_is_streamed(founder, tmp_path):
    (path := tmp_path / "large.txt").write_bytes(b"word " * 12_000_000)
    tracemalloc.start()
    spec = founder.prepare("text", path)
    _, peak = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak < 7 * MAX_SHARD_BYTES
    contents = [founder.fetch(shard).read_bytes() for shard in spec.shards]
    assert tuple(map(digest, contents)) == spec.shards
    assert max(map(len, contents)) <= MAX_SHARD_BYTES
    assert sum(map(len, contents)) > 59_999_000


def test_batches_read_one_shard_cover_the_data_evenly_and_avoid_held_out_tokens(founder):
    founder.folder.mkdir(parents=True)
    tokens = np.arange(2_100_000, dtype="<u4")
    corpus = Corpus(write_shards(cut_corpus([tokens.tobytes()], "<u4", 9), founder.folder), founder.fetch, 9)
    corpus.batch(b"first", 64)
    assert len(founder.fetched) == 2, "the index and one shard"
    windows = np.concatenate([corpus.batch(b"%d" % n, 16) for n in range(1000)])
    assert (np.diff(windows) == 1).all()
    assert np.mean(windows >= 2_000_000) == pytest.approx(0.046, abs=0.02)
    held_out = corpus.held_out(1_000_000)
    assert held_out.size > 140_000
    assert not np.isin(windows, held_out).any()
