"""The same records mean the same in every format, as the usual libraries write them, or are refused."""

import csv
import gzip
import json

import numpy as np
import pytest

from swarmgrad.errors import UserError
from swarmgrad.tasks.data.documents import read_passages
from swarmgrad.tasks.data.labels import Labelled
from swarmgrad.tasks.data.messages import Chat
from swarmgrad.tasks.sources import Source, find_files

arrow = pytest.importorskip("pyarrow")
parquet = pytest.importorskip("pyarrow.parquet")

ASK, ANSWER = {"role": "user", "content": 'It\'s "late"?'}, {"role": "assistant", "content": "Yes,\nit is."}


def calling(name, **arguments):
    call = {"type": "function", "function": {"name": name, "arguments": arguments}}
    return {"role": "assistant", "content": "", "tool_calls": [call]}


RECORDS = {
    "text": [{"text": 'One, "two"\nthree', "id": 1}, {"text": "[1, 2]", "id": 2}],
    "lists as text": [{"content": "[1, 2]"}, {"content": "[3, 4] and more"}],
    "numbers beside answers": [{"question": "Q", "answer": "A", "num_constraints": 0, "train_id": 0}],
    "numbers as answers": [{"question": "Depth?", "answer": 3.8}, {"question": "Width?", "answer": 0.1}],
    "tokens": [{"input_ids": [5, 6, 700]}, {"input_ids": [8]}],
    "long tokens": [{"input_ids": list(range(2000))}],
    "padded tokens": [{"input_ids": [5, 6, 0], "attention_mask": [1, 1, 0]}],
    "labels": [{"input_ids": [5, 6, 70], "labels": [-100, -100, 70]}],
    "masks": [
        {"input_ids": [5, 6, 70], "loss_mask": [0.0, 0.0, 1.0], "attention_mask": [True] * 3, "labels": 2}
    ],
    "tokens under another name": [{"ids": [5, 6, 70]}],
    "conversations": [{"messages": [ASK, ANSWER], "systemInstruction": "Be brief"}],
    "calls": [{"messages": [ASK, calling("tide", pier=1)]}, {"messages": [ASK, calling("sun", at=3.8)]}],
    "turns": [{"prompt": [ASK], "completion": [ANSWER]}],
    "old turns": [
        {"prompt": [{"from": "human", "value": "Q"}], "completion": [{"from": "gpt", "value": "A"}]}
    ],
}


def lines(path, records):
    path.write_text("".join(json.dumps(record) + "\n" for record in records))


def narrowed(kind):
    if arrow.types.is_struct(kind):
        return arrow.struct([(each.name, narrowed(each.type)) for each in kind])
    if arrow.types.is_list(kind):
        return arrow.list_(narrowed(kind.value_type))
    return arrow.float32() if kind == arrow.float64() else kind


def table(records, kind=lambda same: same):
    rows = arrow.array(records)
    return arrow.Table.from_struct_array(rows.cast(kind(rows.type)))


def cells(printed):
    def write(path, records):
        with path.open("w", newline="") as file:
            rows = ([printed(x) if isinstance(x, list) else x for x in each.values()] for each in records)
            csv.writer(file, delimiter="\t" if path.suffix == ".tsv" else ",").writerows([records[0], *rows])

    return write


WRITERS = {
    "parquet": lambda path, records: parquet.write_table(table(records), path),
    "float32.parquet": lambda path, records: parquet.write_table(table(records, narrowed), path),
    "from a table.jsonl": lambda path, records: lines(path, table(records).to_pylist()),
    "json.csv": cells(json.dumps),
    "json.tsv": cells(json.dumps),
    "python.csv": cells(repr),
    "joined.csv": cells(lambda x: json.dumps(x) if type(x[0]) is dict else " ".join(map(str, x))),
    "numpy.csv": cells(lambda x: str(np.array(x))),
    "strings.csv": cells(
        lambda x: str(np.array([json.dumps(y) if type(y) is dict else y for y in x], object))
    ),
}
PRINTED = {"python.csv", "numpy.csv", "strings.csv"}


def read(path, field=None):
    def plain(content):
        if isinstance(content, Chat):
            return content.messages, content.kind
        if isinstance(content, Labelled):
            return content.tokens.tolist(), content.predicted.tolist()
        return content if isinstance(content, str) else content.tolist()

    return [plain(passage.content) for passage in read_passages(Source([path]), field)]


@pytest.mark.parametrize("writer", WRITERS)
@pytest.mark.parametrize("kind", RECORDS)
def test_records_read_alike_in_every_format_or_are_refused(tmp_path, kind, writer):
    records, field = RECORDS[kind], "ids" if "ids" in RECORDS[kind][0] else None
    if field and writer == "joined.csv":
        pytest.skip("without brackets or a usual name, numbers are text")
    lines(tmp_path / "a.jsonl", records)
    WRITERS[writer](path := tmp_path / f"b.{writer}", records)
    is_shortened = kind == "long tokens" and writer in PRINTED - {"python.csv"}
    if is_shortened or (writer in PRINTED and "'role'" in str(records).replace("'from'", "'role'")):
        with pytest.raises(UserError, match=r"line 2 of .* JSON"):
            read(path, field)
    else:
        assert read(path, field) == read(tmp_path / "a.jsonl", field)


def test_a_null_that_a_call_really_has_stays(tmp_path):
    lines(path := tmp_path / "a.jsonl", [{"messages": [ASK, calling("tide", pier=None)]}])
    assert read(path)[0][0][1] == calling("tide", pier=None)


def test_a_string_under_the_name_of_a_conversation_is_text_only_if_the_founder_says_so(tmp_path):
    lines(path := tmp_path / "a.jsonl", [{"conversation": "Ann: Hi"}])
    with pytest.raises(UserError, match="no list of messages"):
        read(path)
    assert read(path, "conversation") == ["Ann: Hi"]
    lines(path, [{"conversation": "Ann: Hi"}, {"conversation": json.dumps([ASK, ANSWER])}])
    with pytest.raises(UserError, match=r"line 2 .* no list of messages"):
        read(path, "conversation")


@pytest.mark.parametrize("writer", ["from a table.jsonl", "parquet", "json.csv"])
@pytest.mark.parametrize(
    "mark", [{"loss_mask": [0, 0]}, {"trainable": False}, {"masked": True}, {"weight": 0}]
)
def test_a_record_that_may_be_marked_as_not_to_be_learnt_is_refused(tmp_path, writer, mark):
    WRITERS[writer](path := tmp_path / f"a.{writer}", [{"messages": [ASK, ANSWER]} | mark])
    with pytest.raises(UserError, match=f"has {next(iter(mark))!r}, which may say what is to be learnt"):
        read(path)
    WRITERS[writer](path, [{"messages": [ASK, ANSWER], "train": True, "weight": 0.7, "id": 0}])
    assert read(path) == [([ASK, ANSWER], "conversation")]


def test_so_is_a_marked_part_of_an_answer(tmp_path):
    parts = [{"type": "text", "text": "1"}, {"type": "text", "text": "Oops", "train": False}]
    lines(path := tmp_path / "a.jsonl", [{"messages": [ASK, ANSWER | {"content": parts}]}])
    with pytest.raises(UserError, match=r"a part of an answer in line 1 .* has 'train'"):
        read(path)


def test_geminis_calls_and_their_results_are_read(tmp_path):
    turns = [
        {"role": "model", "parts": [{"functionCall": {"name": "tide", "args": {"pier": 1}}}]},
        {"role": "user", "parts": [{"functionResponse": {"name": "tide", "response": {"at": 12}}}]},
    ]
    lines(path := tmp_path / "a.jsonl", [{"contents": [ASK, *turns]}])
    assert read(path)[0][0] == [
        ASK,
        calling("tide", pier=1),
        {"role": "tool", "content": '{"at": 12}', "name": "tide"},
    ]


@pytest.mark.parametrize(
    "saved",
    [
        'question\tanswer\n"It is late.\tSpät.\nWe wait.\tWarten.\nGo."\tGeh.\n',
        'question\tanswer\nLate.\t"Spät.\n\nGo.\tGeh."\n',
        'question\tanswer\n"Late.\tSpät.\nGo.\tGeh."\n',
        'text\n"It is late.\nGo."\n',
    ],
)
def test_quotation_marks_never_join_the_rows_of_a_tsv_file(tmp_path, saved):
    (path := tmp_path / "a.tsv").write_text(saved, encoding="utf-8")
    with pytest.raises(UserError, match=r"a quotation mark in line 2 of .* joins"):
        read(path)


@pytest.mark.parametrize("data", [["*.txt.gz"], ["."], ["*"], ["*.gz", "*.txt"], ["*.gz", "a.txt"]])
def test_a_packed_file_with_an_unpacked_copy_is_read_exactly_once(tmp_path, data):
    for name in "ab":
        (tmp_path / f"{name}.txt.gz").write_bytes(gzip.compress(name.encode()))
    (tmp_path / "a.txt").write_text("a")
    source = find_files([tmp_path / name for name in data], text=True)
    assert sorted(passage.content for passage in read_passages(source, None)) == ["a", "b"]


def test_calls_alone_lose_the_nulls_that_a_table_gave_them(tmp_path):
    calls = calling("tide", pier=1), calling("sun", at=3)
    records = [{"prompt": [ASK], "completion": [call]} for call in calls]
    lines(tmp_path / "a.jsonl", records)
    WRITERS["from a table.jsonl"](tmp_path / "b.jsonl", records)
    assert read(tmp_path / "b.jsonl") == read(tmp_path / "a.jsonl")


def completions(*calls, **others):
    return [{"prompt": [ASK], "completion": [call], **others} for call in calls]


def test_a_tables_tools_show_that_a_lone_call_is_padded(tmp_path):
    tools = [{"name": "tide", "parameters": {"properties": {"pier": {"type": "integer"}, "at": None}}}]
    lines(path := tmp_path / "a.jsonl", completions(calling("tide", pier=1, at=None), tools=tools))
    assert read(path)[0][0][1] == calling("tide", pier=1)


@pytest.mark.parametrize(
    "calls",
    [
        [calling("tide", pier=1, at=None), calling("tide", pier=None, at=3)],
        [calling("tide", pier=1, note=None), calling("depth", pier=1, note="now")],
        [calling("tide", pier=1, at=None), calling("sun", pier=None, at=3), calling("wind", knots=None)],
    ],
)
def test_nulls_stay_where_no_table_need_have_written_them(tmp_path, calls):
    lines(path := tmp_path / "a.jsonl", completions(*calls))
    assert [messages[1] for messages, _ in read(path)] == calls


def test_padding_that_shows_only_after_many_calls_is_refused(tmp_path):
    calls = [calling("tide", pier=1)] * 1100 + [calling("sun", at=3)]
    WRITERS["from a table.jsonl"](path := tmp_path / "a.jsonl", completions(*calls))
    with pytest.raises(UserError, match=r"line 1,?101 .* save the table as Parquet"):
        read(path)
