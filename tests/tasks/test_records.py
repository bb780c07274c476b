"""What a file or a record holds is read as its author meant it, or refused by name."""

import json

import numpy as np
import pytest

from swarmgrad.errors import UserError
from swarmgrad.tasks.data.documents import read_passages
from swarmgrad.tasks.sources import Source, find_files

RECORDS = [{"text": f'Row {n}: "naïve", [x]', "score": float("nan")} for n in range(5000)]
TOKENS = {"input_ids": [5, 6, 7, 8]}


@pytest.fixture
def read(tmp_path):
    def contents(saved, field="text", name="a.json"):
        (tmp_path / name).write_bytes((saved if isinstance(saved, str) else json.dumps(saved)).encode())
        return [passage.content for passage in read_passages(Source([tmp_path / name]), field)]

    return contents


@pytest.mark.parametrize("indent", [None, 2])
@pytest.mark.parametrize("frame", ["{}", "\ufeff\r\n {}\r\n\r\n"])
def test_a_json_array_is_an_ordinary_corpus(read, indent, frame):
    records = [*RECORDS, {"text": "long", "unread": "x" * 300_000}]
    assert read(frame.format(json.dumps(records, indent=indent))) == [record["text"] for record in records]


@pytest.mark.parametrize(
    ("saved", "message"),
    [
        ('[{"text": "a"}', "after record 1"),
        ('[{"text": "a"} {"text": "b"}]', "after record 1"),
        ('[{"text": "a"}, {"text": "b', "record 2 of"),
        ('[{"text": "a"}, 5]', "record 2 of"),
        ('[{"text": "a"}]\n[{"text": "b"}]', "goes on after its array"),
        ('\n\n{"text": 5}', "line 3 of"),
    ],
)
def test_a_broken_array_is_refused_with_its_place(read, saved, message):
    with pytest.raises(UserError, match=message):
        read(saved)


@pytest.mark.parametrize(
    ("fields", "kept"),
    [
        ({"attention_mask": [1, 1, 0, 0]}, [[5, 6]]),
        ({"attention_mask": [False, True, True, True]}, [[6, 7, 8]]),
        ({"attention_mask": [0, 0, 0, 0]}, []),
        ({"position_ids": [0, 1, 2, 0]}, [[5, 6, 7], [8]]),
        ({"seq_lengths": [1, 3]}, [[5], [6, 7, 8]]),
        ({"labels": 2, "attention_mask": None}, [[5, 6, 7, 8]]),
    ],
)
def test_padding_is_dropped_and_packed_sequences_are_parted(read, fields, kept):
    assert [np.array(tokens).tolist() for tokens in read(TOKENS | fields, "input_ids")] == kept


@pytest.mark.parametrize(
    "fields",
    [
        {"labels": [-100, -100, 7, -100]},
        {"completion_mask": [0, 0, 1, 1], "assistant_masks": [1, 1, 1, 0]},
        {"loss_mask": [0.0, 0.0, 1.0, 1.0], "attention_mask": [1, 1, 1, 0]},
    ],
)
def test_labels_and_masks_say_what_is_predicted(read, fields):
    (found,) = read(TOKENS | fields, "input_ids")
    assert (found.tokens.tolist(), found.predicted.tolist()) == ([5, 6, 7], [False, False, True])


@pytest.mark.parametrize(
    "fields",
    [
        {"labels": [6, 7, 8, -100]},
        {"shift_labels": [-100, 7, 8, -100]},
        {"labels": [7, 8]},
        {"labels": "[5, 6, 7, 8]"},
        {"attention_mask": [1, 1, 2, 2]},
        {"loss_mask": [1, 1, 0.5, 1]},
        {"seq_lengths": [1, 2]},
    ],
)
def test_labels_that_cannot_be_honoured_are_refused_by_name(read, fields):
    with pytest.raises(UserError, match=f"'{next(iter(fields))}' in line 1 of"):
        read(TOKENS | fields, "input_ids")


def test_text_is_not_read_past_the_labels_of_its_tokens(read):
    assert read(TOKENS | {"text": "a", "labels": [5, 6, 7, -100]}) == ["a"]
    with pytest.raises(UserError, match="set the task's `field` to 'input_ids'"):
        read(TOKENS | {"text": "a", "labels": [-100, -100, 7, 8]})


def test_the_text_task_refuses_a_prompt_that_it_would_train_on(founder, tmp_path):
    pytest.importorskip("torch")
    (path := tmp_path / "a.jsonl").write_text(json.dumps(TOKENS | {"labels": [-100, -100, 7, 8]}))
    with pytest.raises(UserError, match=r"'labels' in line 1 .* use the hf task"):
        founder.prepare("text", path, field="input_ids")


@pytest.mark.parametrize(
    ("name", "saved"),
    [
        ("a.csv", 'id,text\n1,"One, ""two""\nthree"\n2,NA\n'),
        ("a.csv", '\ufeff\r\nID; Text ;\r\n1;"One, ""two""\r\nthree";\r\n;;\r\n\r\n2;NA;'),
        ("a.csv", 'sep=;\n;text\n1;"One, ""two""\nthree"\n2;NA\n3;\n'),
        ("a.csv", 'text\n"One, ""two""\nthree"\nNA\n'),
        ("a.csv", 'id, text\n1, "One, ""two""\nthree"\n2, NA\n'),
        ("a.tsv", 'text\tid\n"One, ""two""\nthree"\t1\nNA\t2\n'),
    ],
)
def test_a_csv_file_gives_its_text_column(read, name, saved):
    assert read(saved, None, name) == ['One, "two"\nthree', "NA"]


def test_a_csv_file_of_one_column_needs_no_quotes_around_commas(read):
    assert read("Text\nOne, two; three\nfour,\n", None, "a.csv") == ["One, two; three", "four,"]


def test_the_field_names_another_column(read):
    assert read("id,Review\n1,good\n", "Review", "a.csv") == ["good"]


@pytest.mark.parametrize(
    ("saved", "message"),
    [
        ("id,review\n1,good\n", r"no field 'text', but \['id', 'review'\]"),
        ('id,text\n1,"a\nb"\n2,one, two\n', "line 4 of .* has 3 cells"),
        ("id,text\n1\n", "line 2 of .* has 1 cell"),
        ('id,text\n1,a\n2,"cut\nshort', "line 3 of .* is not CSV"),
        ("# Exported today\n# By me\nid,text\n1,a\n", "begins with '# Exported today': delete any lines"),
        ("text,text\na,b\n", "two columns named 'text'"),
    ],
)
def test_a_csv_file_that_would_be_misread_is_refused(read, saved, message):
    with pytest.raises(UserError, match=message):
        read(saved, None, "a.csv")


def test_the_first_record_decides_how_a_file_is_read(read):
    assert read([{"prompt": "Q", "completion": "A", "text": "Q A"}], None) == ["Q A"]
    with pytest.raises(UserError, match=r"record 2 .* has no field 'text', unlike the file's first"):
        read([{"text": "a"}, {"prompt": "Q", "completion": "A"}], None)
    with pytest.raises(UserError, match=r"record 2 .* has 'instruction', unlike the file's first"):
        read([{"input": "I", "output": "A"}, {"instruction": "Q", "input": "I", "output": "A"}], None)


def test_the_text_task_never_drops_a_prompt_unasked(founder, tmp_path):
    pytest.importorskip("torch")
    pairs = [{"prompt": f"{n} + 1 =", "completion": f"It is {n + 1}."} for n in range(400)]
    (path := tmp_path / "a.json").write_text(json.dumps(pairs))
    with pytest.raises(UserError, match=r"a prompt with its answer, .* use the hf task"):
        founder.prepare("text", path, field="completion")
    founder.prepare("text", path, field=["completion"])


@pytest.mark.parametrize("kind", ["text", "by_name"])
@pytest.mark.parametrize(
    ("name", "content", "word"),
    [
        ("b.txt", b"version https://git-lfs.github.com/spec/v1\r\noid sha256:0a\r\nsize 9\r\n", "Git LFS"),
        ("b.txt", b"/annex/objects/SHA256E-s9--0a.txt\n", "git-annex"),
        ("b.txt", b"../.git/annex/objects/Zp/3k/MD5E-s9--0a.txt/MD5E-s9--0a.txt", "git-annex"),
        ("b.txt.dvc", b"outs:\n- md5: 0a\n  path: b.txt\n", "DVC"),
        (".b.txt.icloud", b"bplist00", "placeholder"),
        ("b.gdoc", b'{"doc_id": "0a"}', "placeholder"),
        ("b.txt.crdownload", b"half of", "unfinished"),
        ("b.txt", b"XSym\n0009\n0a\n../c/b.txt\n", "shortcut"),
    ],
)
def test_a_file_that_stands_in_for_data_is_refused(tmp_path, kind, name, content, word):
    (tmp_path / "a.txt").write_text("words")
    (tmp_path / name).write_bytes(content)
    with pytest.raises(UserError, match=f"{name}' is not data but .*{word}"):
        find_files([tmp_path], **{kind: True})


def test_a_note_beside_the_real_file_is_left_out(tmp_path):
    (real := tmp_path / "a.txt").write_text("Pointers begin: version https://git-lfs.github.com/spec/v1\n")
    (tmp_path / "a.txt.dvc").write_text("outs:\n- md5: 0a\n  path: a.txt\n")
    (note := tmp_path / "._a.txt").write_bytes(bytes.fromhex("0005160700020000") + b"Mac OS X")
    assert find_files([tmp_path], text=True).files == [real]
    with pytest.raises(UserError, match="macOS"):
        find_files([real, note])


@pytest.mark.parametrize(
    ("saved", "message"),
    [
        (json.dumps({"version": 1, "data": [{"text": "a"}]}), "wraps its records in 'data'"),
        (json.dumps({"data": [{"text": "a"}]}, indent=2), "opens an object that goes on"),
        (2 * (json.dumps([{"role": "user", "content": "a"}]) + "\n"), "is a single message"),
    ],
)
def test_json_of_another_shape_is_refused_with_the_true_cause(read, saved, message):
    with pytest.raises(UserError, match=message):
        read(saved, None)


@pytest.mark.parametrize("name", ["systemInstruction", "system_instruction"])
def test_geminis_system_instruction_becomes_the_system_message(read, name):
    turns = [{"role": role, "parts": [{"text": "Hi"}]} for role in ("user", "model")]
    (chat,) = read({name: {"parts": [{"text": "Be brief"}]}, "contents": turns}, None)
    assert chat.messages[0] == {"role": "system", "content": [{"type": "text", "text": "Be brief"}]}


@pytest.mark.parametrize("mark", ["", "\ufeff"])
def test_the_column_names_of_joined_csv_files_are_not_learnt(read, mark):
    with pytest.raises(UserError, match=r"line 3 of .* names the columns again"):
        read(f"{mark}Question,Answer\nq,a\n" * 2, None, "a.csv")
