import bz2
import gzip
import json
import lzma
import tracemalloc
from contextlib import suppress

import numpy as np
import pytest
from msgspec.structs import replace

from swarmgrad.errors import UserError
from swarmgrad.node.setup.invitations import SIGN_UP_PREFIX
from swarmgrad.node.setup.runfile import RunFile
from swarmgrad.tasks import Machine, Setup
from swarmgrad.tasks.data.corpus import Corpus, cut_corpus
from swarmgrad.tasks.data.documents import read_passages
from swarmgrad.tasks.registry import prepare_task
from swarmgrad.tasks.shards import MAX_SHARD_BYTES, write_data
from swarmgrad.tasks.sources import Source, find_files
from swarmgrad.tasks.unpacking import zstd

pytest.importorskip("torch")
DOCUMENTS = [f"Document {n}: naïve\n\ntext." for n in range(4000)]
KEY = "swarmgrad-key-1 " + "0f" * 32 + "\n"
CLEAN = {
    "a.txt": "\n\n".join(DOCUMENTS),
    "a.jsonl": "\n".join(json.dumps({"id": 1, "text": text}, ensure_ascii=False) for text in DOCUMENTS),
}


@pytest.fixture
def shards_of(founder, tmp_path):
    def prepare(name, content, **options):
        (tmp_path / name).write_bytes(content if isinstance(content, bytes) else content.encode())
        return founder.prepare("text", tmp_path / name, **options).shard_names

    return prepare


@pytest.mark.parametrize("name", CLEAN)
@pytest.mark.parametrize(
    "save",
    [lambda s: s.replace("\n", "\r\n"), lambda s: "\ufeff" + s, lambda s: f"\n \n{s}" + "\n" * 200_000],
    ids=["crlf", "bom", "blank lines"],
)
def test_files_as_people_save_them_give_the_same_shards(shards_of, name, save):
    assert shards_of(name, save(CLEAN[name])) == shards_of("clean" + name, CLEAN[name])


def test_blank_lines_and_empty_records_are_skipped(shards_of):
    messy = CLEAN["a.jsonl"].replace("\n", '\n\n{"text": null}\n{"text": " "}\n')
    assert shards_of("a.jsonl", messy) == shards_of("a.jsonl", CLEAN["a.jsonl"])


def test_parquet_gives_the_same_shards(founder, shards_of, tmp_path):
    arrow, parquet = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
    path = tmp_path / "a.parquet"
    parquet.write_table(arrow.table({"body": [None, *DOCUMENTS]}), path, row_group_size=999)
    assert founder.prepare("text", path, field="body").shard_names == shards_of("a.jsonl", CLEAN["a.jsonl"])
    with pytest.raises(UserError, match=r"no field 'text'.*body"):
        founder.prepare("text", path)
    with pytest.raises(UserError, match="not a readable Parquet"):
        shards_of("b.parquet", path.read_bytes()[:-20])


@pytest.mark.parametrize(("time", "unit"), [(1_700_000_000_123_456_789, "ns"), (2**63 - 1, "us")])
def test_a_parquet_column_that_python_cannot_hold_is_left_alone(shards_of, time, unit):
    arrow, parquet = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
    times = arrow.array([time] * len(DOCUMENTS), arrow.timestamp(unit))
    parquet.write_table(arrow.table({"text": DOCUMENTS, "at": times}), sink := arrow.BufferOutputStream())
    assert shards_of("a.parquet", sink.getvalue().to_pybytes()) == shards_of("a.jsonl", CLEAN["a.jsonl"])


def test_an_arrow_file_whose_schema_is_only_in_its_footer_is_read(shards_of):
    """Polars writes the first copy without the mark and the length that a stream needs."""
    arrow = pytest.importorskip("pyarrow")
    table, sink = arrow.table({"text": DOCUMENTS}), arrow.BufferOutputStream()
    with arrow.ipc.new_file(sink, table.schema) as out:
        out.write_table(table, max_chunksize=999)
    whole = sink.getvalue().to_pybytes()
    end = 16 + int.from_bytes(whole[12:16], "little")
    bare = whole[:8] + whole[16:end] + bytes(8) + whole[end:]
    assert shards_of("a.arrow", bare) == shards_of("a.jsonl", CLEAN["a.jsonl"])
    with pytest.raises(UserError, match="several files in one"):
        shards_of("a.arrow", bare * 2)
    with pytest.raises(UserError, match="several files in one"):
        shards_of("a.arrow", bare + whole[8:end] + bare)


def test_tables_that_were_joined_into_one_file_lose_no_rows(shards_of):
    arrow, parquet = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")

    def written(writer, rows):
        table, sink = arrow.table({"text": rows}), arrow.BufferOutputStream()
        with writer(sink, table.schema) as out:
            out.write_table(table)
        return sink.getvalue().to_pybytes()

    stream, file, whole = arrow.ipc.new_stream, arrow.ipc.new_file, shards_of("a.jsonl", CLEAN["a.jsonl"])
    assert shards_of("a.arrow", written(file, DOCUMENTS)) == whole
    for last in stream, file:
        assert (
            shards_of("a.arrow", written(stream, DOCUMENTS[:999]) + written(last, DOCUMENTS[999:])) == whole
        )
    for name, *writers in (
        ("a.arrow", file, file),
        ("a.arrow", file, stream),
        ("a.parquet", *[parquet.ParquetWriter] * 2),
    ):
        with pytest.raises(UserError, match="several files in one"):
            shards_of(name, b"".join(written(writer, DOCUMENTS) for writer in writers))


def test_a_seam_between_parquet_files_is_found_anywhere_and_only_behind_a_footer(shards_of):
    arrow, parquet = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")

    def written(rows):
        sink = arrow.BufferOutputStream()
        parquet.write_table(arrow.table({"text": rows}), sink, compression="none", use_dictionary=False)
        return sink.getvalue().to_pybytes()

    marked = [*DOCUMENTS, "PAR1PAR1", "~ PAR1PAR1 ~"]
    lines = "".join(json.dumps({"text": row}) + "\n" for row in marked)
    assert shards_of("a.parquet", written(marked)) == shards_of("a.jsonl", lines)
    with pytest.raises(UserError, match="several files in one"):
        shards_of("a.parquet", written(DOCUMENTS) + written([row * 2 for row in DOCUMENTS]))


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("a.txt", "", "no text"),
        ("a.txt", "\ufeff \r\n", "no text"),
        ("a.txt", "short", "too short"),
        ("a.txt", ("é" * 999).encode("latin-1"), "not UTF-8"),
        ("a.txt", ("a" * 999).encode("utf-16-le"), "not UTF-8"),
        ("a.jsonl", '{"text": "a"}\n\n{"text": ', "line 3"),
        ("a.json", '{\n"text": "a"}', "one on each line"),
        ("a.jsonl", '{"body": "a"}', "no field 'text'"),
        ("a.jsonl", '{"text": 5}', "not text"),
        ("a.jsonl", '{"text": "a", "b": ' + "[" * 100_000 + "]" * 100_000 + "}", "line 1"),
        ("a.jsonl.gz", gzip.compress(CLEAN["a.jsonl"].encode())[:-99], "cut short"),
        ("a.jsonl.zst", zstd.compress(CLEAN["a.jsonl"].encode())[:-99], "cut short"),
        ("a.txt.xz", "not packed at all", "damaged"),
        ("a.npy", "not an array", "numpy.save"),
        ("a.jsonl", '{"text": [1, 256]}', "knows 0 to 255"),
        ("a.txt", CLEAN["a.txt"] + KEY, "secret"),
        ("a.jsonl", CLEAN["a.jsonl"] + '\n{"text": "swarmgrad1-' + "a2" * 60 + '"}', "secret"),
        ("a.txt", CLEAN["a.txt"] + f"{SIGN_UP_PREFIX}1-" + "a2" * 60, "secret"),
        ("id_rsa", "-----BEGIN OPENSSH PRIVATE KEY-----\n" + CLEAN["a.txt"], "secret"),
    ],
    ids=range(19),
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


def texts(*paths):
    return [content for content, _ in read_passages(find_files(paths, text=True), "text")]


def test_text_and_records_read_as_the_same_words(tmp_path):
    for name, content in CLEAN.items():
        (tmp_path / name).write_text(content, encoding="utf-8")
    assert texts(tmp_path / "a.jsonl") == DOCUMENTS
    assert "".join(texts(tmp_path / "a.txt")) == CLEAN["a.txt"]


@pytest.mark.parametrize(("ending", "packer"), [("gz", gzip), ("bz2", bz2), ("xz", lzma), ("zst", zstd)])
def test_compressed_files_read_like_plain_ones_even_in_several_frames(shards_of, ending, packer):
    plain = CLEAN["a.jsonl"].encode()
    packed = packer.compress(plain[:999]) + packer.compress(plain[999:])
    assert shards_of(f"a.jsonl.{ending}", packed) == shards_of("a.jsonl", plain)


def test_a_long_record_is_cut_between_words(tmp_path):
    words = "some words go here. " * 50_000 + "End"
    (tmp_path / "a.jsonl").write_text(json.dumps({"text": words}))
    parts = texts(tmp_path / "a.jsonl")
    assert "".join(parts) == words
    assert max(map(len, parts)) < 140_000
    assert all(part.startswith(" ") for part in parts[1:])


def test_a_saved_dataset_gives_its_training_split_and_says_what_it_left_out(founder, tmp_path):
    arrow, folder, said = pytest.importorskip("pyarrow"), tmp_path / "set", []
    for split, rows in ("train", DOCUMENTS), ("test", ["unseen"]):
        (folder / split).mkdir(parents=True)
        table = arrow.table({"text": rows})
        with arrow.ipc.new_stream(folder / split / "data-00000-of-00001.arrow", table.schema) as writer:
            writer.write_table(table)
        for name in "dataset_info.json", "state.json", "README.md", "_SUCCESS":
            (folder / split / name).write_text("{}")
    assert texts(folder) == DOCUMENTS
    prepare_task("text", {}, [folder], founder.folder, 1, said.append)
    assert f"4,000 documents and {len(CLEAN['a.txt'].encode()) + 2:,} tokens" in said[0]
    assert "training split" in said[1] and "set/test" in said[1]
    assert "README.md" in said[2] and "1 more" in said[2]


def test_tokens_that_are_made_already_are_taken_as_they_are(founder, tmp_path):
    tokens = np.arange(5000) % 251
    np.save(tmp_path / "a.npy", tokens.astype("<u2").reshape(50, 100))
    (tmp_path / "a.jsonl").write_text(json.dumps({"input_ids": tokens.tolist()}))
    spec = founder.prepare("text", tmp_path / "a.npy")
    assert spec.dataset == founder.prepare("text", tmp_path / "a.jsonl", field="input_ids").dataset


def test_links_are_followed_and_nothing_is_read_twice_in_silence(tmp_path):
    for name in "data/a", "disk/b", "disk/c":
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text("same" if name != "disk/b" else "else")
    for name, target in ("books", "../disk"), ("loop", "."), ("z", "a"):
        (tmp_path / "data" / name).symlink_to(target)
    source = find_files([tmp_path / "data", tmp_path / "disk/b"], follow_links=True)
    assert [str(path.relative_to(tmp_path / "data")) for path in source.files] == ["a", "books/b", "books/c"]
    _, once, copy = source.account()
    assert "only once" in once and all(name in once for name in ("data/loop", "data/z", "disk/b"))
    assert "a copy" in copy and "books/c" in copy
    (tmp_path / "data/novel").symlink_to("../unmounted/novel")
    with pytest.raises(UserError, match="novel' is a link to"):
        find_files([tmp_path / "data"], follow_links=True)


def test_no_key_becomes_a_shard_by_any_road(tmp_path):
    for name, content in ("notes", "words"), ("peer/key", KEY), ("peer/ledger", "x"), ("new/shards/00", "x"):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(content)
    (tmp_path / "run.toml").write_text('[task]\ndata = "."')
    assert find_files([tmp_path], output=tmp_path / "new/shards").files == [tmp_path / "notes"]
    for named in "peer", "peer/key":
        with pytest.raises(UserError, match="secret"):
            find_files([tmp_path / named])
    with pytest.raises(UserError, match="secret"):
        write_data([b"what a sharder found elsewhere: " + KEY.encode()], tmp_path)


def test_a_large_file_without_line_ends_is_streamed(founder, tmp_path):
    (path := tmp_path / "large.txt").write_text(np.random.default_rng(0).bytes(30_000_000).hex())
    tracemalloc.start()
    spec = founder.prepare("text", path, batch=256)
    _, peak = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak < 7 * MAX_SHARD_BYTES
    sizes = [founder.fetch(name).stat().st_size for name in spec.shard_names]
    assert max(sizes) <= MAX_SHARD_BYTES
    assert sum(sizes) > 60_000_000


def corpus_of(founder, passages, window, rows):
    founder.folder.mkdir(parents=True)
    shards, dataset = write_data(cut_corpus(passages, "<u4", window, rows, Source()), founder.folder)
    corpus = Corpus(Setup({}, 1, shards, Machine(founder.fetch), dataset), window)
    return corpus, np.stack([corpus.batch(n.to_bytes(32), rows) for n in range(dataset.batches)])


def test_an_epoch_predicts_each_token_once_in_mixed_batches_and_avoids_held_out_tokens(founder):
    tokens = np.arange(2_100_000, dtype="<u4")
    corpus, batches = corpus_of(founder, [tokens.tobytes()], 9, 64)
    held_out = np.frombuffer(founder.fetch(corpus._setup.shards[0]).read_bytes(), "<u4")
    assert len(held_out) == pytest.approx(8192, abs=256)
    counts = np.bincount(np.concatenate([batches[:, :, 1:].ravel(), held_out]))
    assert np.count_nonzero(counts == 0) <= 1
    assert np.count_nonzero(counts > 1) < 64 * 9, "only the last batch is filled up"
    assert np.median(np.ptp(batches[:, :, 0], axis=1)) > 500_000


def test_no_copy_of_a_held_out_document_is_trained_on(founder):
    documents = [np.arange(20 * n, 20 * n + 20, dtype="<u4").tobytes() for n in range(500)]
    corpus, batches = corpus_of(founder, documents + documents[::-1], 9, 4)
    assert corpus.held_out(999).size > 500
    assert not np.isin(corpus.held_out(999), batches).any()


@pytest.mark.parametrize(
    "names",
    [
        ("train.txt", "eval.txt"),
        ("training.txt", "validation.txt"),
        ("Train.txt", "Test.txt"),
        ("split=train", "split=test"),
        ("my train.txt", "my testing.txt"),
        ("tweet_eval-train.txt", "tweet_eval-test.txt", "tweet_eval-validation.txt"),
        ("train.pre-training.txt", "test.pre-training.txt", "dev.pre-training.txt"),
        ("train-eval_set.txt", "test-eval_set.txt"),
        ("training_data.txt", "training_data_test.txt"),
        ("train.txt", "val_from_train.txt"),
        ("train.txt", "val_from_train.txt", "test.txt"),
        ("train_val.txt", "test.txt"),
        ("train.jsonl", "testset.jsonl"),
        ("TrainingSet.txt", "devset.txt", "testdata.txt"),
    ],
)
def test_only_the_training_split_is_read_whatever_it_is_called(tmp_path, names):
    for name in names:
        (tmp_path / name).write_text(name)
    assert [path.name for path in find_files([tmp_path], text=True).files] == [names[0]]


def test_a_file_packed_with_zstds_longest_window_is_read(shards_of):
    packer = zstd.ZstdCompressor(options={zstd.CompressionParameter.window_log: 31})
    packed = packer.compress(CLEAN["a.txt"].encode()) + packer.flush()
    assert shards_of("a.txt.zst", packed) == shards_of("a.txt", CLEAN["a.txt"])


@pytest.mark.parametrize(("suffix", "module"), [(".bz2", bz2), (".xz", lzma), (".gz", gzip), (".zst", zstd)])
def test_damage_to_a_later_stream_of_a_packed_file_is_refused(shards_of, suffix, module):
    stream = module.compress(CLEAN["a.txt"].encode())
    with pytest.raises(UserError, match="damaged"):
        shards_of("a.txt" + suffix, stream + b"\xff" + stream[1:])


def test_the_held_out_text_comes_from_all_of_a_large_corpus(monkeypatch):
    monkeypatch.setattr("swarmgrad.tasks.data.corpus.HELD_OUT_TOKENS", 4096)
    halves = (
        np.random.default_rng(0).integers(low, low + 9, 1 << 18, np.uint8).tobytes() for low in (0, 100)
    )
    *_, held_out, _ = cut_corpus(halves, "u1", 17, 4, Source())
    assert 0.25 < np.mean(np.frombuffer(held_out, np.uint8) >= 100) < 0.75


@pytest.mark.parametrize("name", ["a.py", "a.jsonl"])
@pytest.mark.parametrize("before", ["", "\n \n"])
def test_the_first_line_keeps_its_indentation(tmp_path, name, before):
    code = "    def one(self):\n        return 1"
    saved = f"{before}{code}\n"
    (path := tmp_path / name).write_text(saved if name == "a.py" else json.dumps({"text": saved}))
    assert "".join(passage.content for passage in read_passages(Source([path]), "text")) == code


def test_a_long_run_of_blanks_is_read_in_pieces(tmp_path):
    (path := tmp_path / "a.txt").write_text("a" + " " * 3_000_000 + "b")
    assert max(len(passage.content) for passage in read_passages(Source([path]), "text")) < 1_000_000


def test_a_data_set_in_the_hubs_cache_is_read_by_its_files_names(tmp_path):
    for name, content in ("blobs/0a", "first"), ("blobs/0b", "second"), ("refs/main", "1c"):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text(content)
    (snapshot := tmp_path / "snapshots/1c").mkdir(parents=True)
    (snapshot / "train.jsonl").symlink_to("../../blobs/0a")
    (snapshot / "test.jsonl").symlink_to("../../blobs/0b")
    assert find_files([tmp_path], text=True).files == [snapshot / "train.jsonl"]


def test_a_script_gets_each_name_of_a_linked_file(founder, install, tmp_path):
    script = "from swarmgrad.tasks import training_script\n\n@training_script\ndef task(setup): ..."
    install("linked.py", script)
    (data := tmp_path / "data").mkdir()
    (data / "picture").write_text("pixels")
    (data / "train-picture").symlink_to("picture")
    with suppress(UserError):  # It builds no task, but its data is packed before that shows.
        founder.prepare("linked:task", data)
    (shard,) = founder.folder.iterdir()
    assert b"train-picture" in shard.read_bytes()


def test_a_linked_folder_is_found_under_each_name_but_no_loop_is_followed(tmp_path):
    (tmp_path / "all").mkdir()
    (tmp_path / "all/picture").write_text("pixels")
    (tmp_path / "all/back").symlink_to("..")
    (tmp_path / "train").symlink_to("all")
    found = find_files([tmp_path, tmp_path / "all"], by_name=True).files
    assert found == [tmp_path / "all/picture", tmp_path / "train/picture"]


@pytest.mark.parametrize("padding", [0, 4, 1 << 17])
def test_the_streams_of_an_xz_file_may_have_padding_between_them(shards_of, padding):
    text = CLEAN["a.txt"].encode()
    packed = b"".join(lzma.compress(part) + bytes(padding) for part in (text[:999], text[999:]))
    assert shards_of("a.txt.xz", packed) == shards_of("a.txt", text)


@pytest.mark.parametrize("validates", [False, True])
def test_each_section_is_held_out_or_trained_on_however_many_there_are(monkeypatch, validates):
    monkeypatch.setattr("swarmgrad.tasks.data.corpus.HELD_OUT_TOKENS", 100)
    sections = [np.array([n, n], "<i4").tobytes() for n in range(3000)]
    validation = sections[:1000] if validates else None
    *batches, held_out, _ = cut_corpus(sections * 2, "<i4", 2, 1, Source(), validation)
    held = set(np.frombuffer(held_out, "<i4").tolist())
    assert len(held) == 50 and 0.3 < np.mean(list(held)) / (1000 if validates else 3000) < 0.7
    trained = np.frombuffer(b"".join(batches), "<i4")[::2].tolist()
    assert sorted(trained) == sorted([*{*range(1000 * validates, 3000)} - held] * 2)


def test_a_slow_peer_does_not_always_take_the_same_rows_of_a_batch(founder, tmp_path):
    (path := tmp_path / "a.txt").write_text(CLEAN["a.txt"])
    spec = founder.prepare("text", path, context=32, batch=8)
    corpus = Corpus(Setup({}, 0, spec.shards, Machine(founder.fetch), spec.dataset), 33)
    seeds = [bytes([n]) + bytes(31) for n in range(60)]
    taken = {row.tobytes() for seed in seeds for row in corpus.batch(seed, 2)}
    assert taken == {row.tobytes() for row in corpus.batch(bytes(32), 8)}


@pytest.mark.parametrize("odd", [float("nan"), -float("inf"), "\ud83d"], ids=["nan", "inf", "surrogate"])
def test_what_python_writes_in_an_unused_field_does_no_harm(shards_of, odd):
    lines = "\n".join(json.dumps({"text": text, "score": odd}) for text in DOCUMENTS)
    assert shards_of("odd.jsonl", lines) == shards_of("a.jsonl", CLEAN["a.jsonl"])
    with pytest.raises(UserError, match="line 4001 of"):
        shards_of("bad.jsonl", f"{lines}\n{json.dumps({'text': odd})}")


@pytest.mark.parametrize(
    "record",
    [
        {"text": [{"role": "assistant", "content": float("nan")}]},
        {"text": [{"role": "assistant", "content": "yes"}], "tools": [{"name": float("inf")}]},
    ],
    ids=["content", "tools"],
)
def test_nan_inside_a_conversation_is_refused_with_its_line(shards_of, record):
    with pytest.raises(UserError, match=r"line 1 of .* has NaN"):
        shards_of("chats.jsonl", json.dumps(record))


def test_compressed_tokens_are_refused_with_the_remedy(shards_of, tmp_path):
    np.save(plain := tmp_path / "a.npy", np.arange(200))
    with pytest.raises(UserError, match="unpack it"):
        shards_of("a.npy.gz", gzip.compress(plain.read_bytes()))


def write_files(folder, *names):
    for name in names:
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(name)


def found(folder, *names, **options):
    return [
        str(path.relative_to(folder)) for path in find_files([folder / x for x in names], **options).files
    ]


@pytest.mark.parametrize("kind", ["text", "by_name"])
@pytest.mark.parametrize("target", ["../private", "../private/diary"])
def test_a_link_out_of_the_data_is_followed_only_if_the_owner_asks(tmp_path, kind, target):
    write_files(tmp_path, "data/a", "private/diary")
    (tmp_path / "data/link").symlink_to(target)
    for named in "data", "data/*", "data/**/*":
        with pytest.raises(UserError, match=r"link' leads out of the data's folder to .*private"):
            found(tmp_path, named, **{kind: True})
    both = found(tmp_path, "data", follow_links=True, **{kind: True})
    assert len(both) == 2 and found(tmp_path, "data", "data/link", **{kind: True}) == both


@pytest.mark.parametrize("target", [".notes", ".private/diary"])
def test_a_hidden_file_that_a_link_brings_in_is_not_reported_as_left_out(tmp_path, target):
    write_files(tmp_path, "data/a", f"data/{target}")
    (tmp_path / "data/link").symlink_to(target)
    source = find_files([tmp_path / "data"], text=True)
    assert tmp_path / "data/link" in source.files
    assert "Left out as hidden" not in source.remarks
    assert source.remarks["Read through a link, although otherwise left out"] == [
        str(tmp_path / "data" / target)
    ]


def test_a_run_file_can_allow_links_and_the_run_does_not_record_that(tmp_path, story):
    (tmp_path / "data").mkdir()
    (tmp_path / "data/link").symlink_to(story)
    text = 'name = "a"\nsteps = 5\n[task]\nname = "text"\nlocal_steps = 1\ndata = "data"\n'
    (path := tmp_path / "run.toml").write_text(text)
    with pytest.raises(UserError, match="follow_links = true"):
        RunFile(path).charter(tmp_path / "shards")
    path.write_text(text + "follow_links = true")
    assert "follow_links" not in RunFile(path).charter(tmp_path / "shards").task.options


@pytest.mark.parametrize(
    ("folder", "store"),
    [
        ("snapshots/1c/data", "blobs/0a"),
        ("set/snapshots/1c", "blobs/0a/0a1b"),
        ("corpus", ".git/annex/objects/Zp/0a"),
    ],
)
def test_links_into_the_store_of_the_hubs_cache_or_of_git_annex_are_followed(tmp_path, folder, store):
    write_files(tmp_path, store, "diary")
    (tmp_path / folder).mkdir(parents=True)
    (tmp_path / folder / "a.txt").symlink_to(tmp_path / store)
    assert found(tmp_path, folder, text=True) == [f"{folder}/a.txt"]
    (tmp_path / store).unlink()
    (tmp_path / store).symlink_to(tmp_path / "diary")
    with pytest.raises(UserError, match="leads out"):
        found(tmp_path, folder, text=True)


def test_a_pattern_gives_the_files_that_it_matches(tmp_path):
    write_files(
        root := tmp_path / "[odd]", "src/train.py", "src/test.py", "src/x/b.py", "src/x/b.pyc", "c[1]"
    )
    (root / "src/__init__.py").touch()
    assert texts(root / "src/**/*.py") == ["src/test.py", "src/train.py", "src/x/b.py"]
    assert found(root, "src/x/**", "c[1]") == ["src/x/b.py", "src/x/b.pyc", "c[1]"]
    with pytest.raises(UserError, match=r"pattern .*\*\.rs' has no files"):
        found(root, "src/*.rs")


def test_only_the_shards_and_splits_that_a_saved_data_set_lists_are_read(tmp_path):
    current = "part/data-00000-of-00001.arrow"
    write_files(tmp_path, current, "part/data-00000-of-00002.arrow", "old/data.arrow", "old/state.json")
    (tmp_path / "dataset_dict.json").write_text('{"splits": ["part"]}')
    (tmp_path / "part/state.json").write_text('{"_data_files": [{"filename": "data-00000-of-00001.arrow"}]}')
    assert found(tmp_path, ".", text=True) == found(tmp_path, "part/*.arrow", text=True) == [current]
    said = " ".join(find_files([tmp_path], text=True).account())
    assert "no longer part" in said and "of-00002" in said and "/old'" in said
    with pytest.raises(UserError, match="no longer part of its saved data set, but every member"):
        found(tmp_path, "part", by_name=True)
    (tmp_path / current).unlink()
    with pytest.raises(UserError, match=r"lists 'data-00000-of-00001\.arrow', which is missing"):
        found(tmp_path, "part", text=True)


def test_a_parquet_file_may_be_compressed_inside_or_outside(shards_of):
    arrow, parquet = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
    parquet.write_table(
        arrow.table({"text": DOCUMENTS}), sink := arrow.BufferOutputStream(), compression="gzip"
    )
    table, expected = sink.getvalue().to_pybytes(), shards_of("a.jsonl", CLEAN["a.jsonl"])
    assert shards_of("a.parquet.gz", table) == shards_of("b.parquet.gz", gzip.compress(table)) == expected


def test_validation_files_that_are_too_large_to_measure_are_counted_truly(founder, story, tmp_path):
    (large := tmp_path / "large.txt").write_text("x".join(map(str, range(9000))), encoding="utf-8")
    for batches, held_out, rest in (2, 2145, 41746), (64, 43891, 0):
        said = []
        spec = prepare_task(
            "text", {"validation_batches": batches}, [story], founder.folder, 1, said.append, [large]
        )
        size = founder.fetch(spec.shards[0]).stat().st_size
        assert size == pytest.approx(held_out, abs=195) and f"Held out {size:,} tokens for the loss." in said
        assert any(f"Another {43891 - size:,} tokens" in line for line in said) == bool(rest)


RELEASED_SHARDS = (
    bytes.fromhex("4e6a992c54f6be10f9188f587618333e06216ae50f8fa5f17774b3dbfa63dd7c"),
    bytes.fromhex("8fdd15083a9241c29e4ed41918b153343cb76b1c5933bcd1773c8dc7c768272c"),
)
RELEASED_ROOT = "1a6df32267b41c205dfca2ac4e957b5ce55babb2fd90"
"""What release 0.4.0 made of a.txt."""


def test_a_released_run_keeps_its_data_until_its_organizer_asks_for_the_new_reading(founder, tmp_path):
    (text := tmp_path / "a.txt").write_text(CLEAN["a.txt"], encoding="utf-8")
    (table := tmp_path / "a.csv").write_text("id,text\n" + "".join(f"{n},Line {n}\n" for n in range(400)))
    released = replace(founder.prepare("text", text), shards=RELEASED_SHARDS)

    def again(path, earlier, **options):
        return prepare_task("text", options, [path], founder.folder, 1, earlier=earlier)

    kept = again(text, released)
    assert (kept.shards, kept.dataset.root.hex()) == (RELEASED_SHARDS, RELEASED_ROOT)
    with pytest.raises(UserError, match=r"Read 1 CSV file .* read_anew = true"):
        again(table, kept)
    (pairs := tmp_path / "b.jsonl").write_text('{"prompt": "Q", "completion": "A"}')
    with pytest.raises(UserError, match=r"use the hf task\. To keep the run's data, leave \[task\] out"):
        again(pairs, kept, field="completion")
    renewed = again(table, kept, read_anew=True)
    assert renewed == founder.prepare("text", table) == again(table, renewed)
