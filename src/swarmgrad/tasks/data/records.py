"""Turns the records of one file into text, tokens or conversations, and says which fields it left out."""

import json
import re
from collections import deque
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import islice
from math import isnan
from typing import Any, NamedTuple, cast

import numpy as np

from swarmgrad.errors import UserError
from swarmgrad.tasks.data.labels import (
    BESIDE_TOKENS,
    LABELS,
    PRINTED_TOKENS,
    Labelled,
    Tokens,
    from_cells,
    sequences,
)
from swarmgrad.tasks.data.layouts import (
    ANSWERS,
    CONVERSATIONS,
    HISTORY,
    INPUTS,
    MEDIA,
    PROMPTS,
    SETTINGS,
    SWITCH_NAME,
    SYSTEMS,
    TOKENS,
    TOOLS,
    VERDICT,
    Field,
    Layout,
    choose_layout,
)
from swarmgrad.tasks.data.messages import (
    Chat,
    Message,
    decoded,
    has_usual_role,
    is_conversation,
    is_from_a_table,
    is_switch,
    listed,
    read_message,
    unknown_switch,
    without_nulls,
)
from swarmgrad.tasks.data.padded_calls import RECORDS_AHEAD, Calls
from swarmgrad.tasks.sources import UNREAD_FIELDS, Note, Source

Content = str | Tokens | Labelled | Chat

_BLANK_LINES = re.compile(r"\A\s*[\r\n]")
_NO_MESSAGES = re.compile(r"\s*(\[\s*\]|null)")
_MESSAGES = re.compile(r"""(?=\s*\[\s*['"]?\{\s*\\?['"]).*?['"](role|from)\\?['"]\s*:""", re.DOTALL)
_ROLE = re.compile(r"""['"](role|from)\\?['"]\s*:\s*\\?['"](user|assistant|human|gpt|model)\\?['"]""")
_PRINTED_MESSAGES = re.compile(r"""\s*\[?(\{'|'\{")(role|content|from|value|tool_calls)['"]""")


class Record(NamedTuple):
    place: str
    fields: dict[str, Any]
    """A column of a table that need not be read has the value None."""


def read_records(records: Iterable[Record], field: Field, source: Source) -> Iterator[Content]:
    """The documents in the records. The first record decides by which fields all are read."""
    reader = None
    for record in _without_padding(iter(records), source):
        reader = reader or _Reader(_layout_of(record, field), field, source)
        yield from reader.read(record)


def _without_padding(records: Iterator[Record], source: Source) -> Iterator[Record]:
    """Drops the null arguments that a table has given all of a file's calls."""
    calls, ahead, drops = Calls(), deque[Record](), None
    while record := ahead.popleft() if ahead else next(records, None):
        if not calls.add(record.fields):
            yield record
            continue
        if drops is None:
            ahead.extend(islice(records, RECORDS_AHEAD))
            for later in ahead:
                calls.add(later.fields)
            drops = calls.are_padded
        if calls.are_padded and not drops:
            raise UserError(
                f"by {record.place}, each tool's calls have the other tools' arguments as nulls, as a table "
                "writes them: save the table as Parquet, or write each call's `arguments` as a string of JSON"
            )
        if drops := calls.are_padded:
            source.note(Note("Dropped the null arguments that a table gave ", "record", is_newer=True))
            record = Record(record.place, {name: without_nulls(x) for name, x in record.fields.items()})
        yield record


def _layout_of(record: Record, field: Field) -> Layout:
    """Some records fit no layout because the file has another shape, which no `field` would mend."""
    try:
        return choose_layout(list(record.fields), field, record.place)
    except UserError as error:
        if is_conversation([record.fields]) and has_usual_role([record.fields]):
            raise UserError(
                f"{record.place} is a single message: write each conversation on one line, "
                'as {"messages": [...]}'
            ) from error
        if len(wrappers := [name for name, value in record.fields.items() if _are_records(value)]) == 1:
            raise UserError(
                f"{record.place} wraps its records in {wrappers[0]!r}: save that array by itself"
            ) from error
        raise


def _are_records(value: object) -> bool:
    """Whether this is a list of objects that could be read without a `field`."""
    if isinstance(value, list) and value and isinstance(value[0], dict) and not is_conversation(value):
        with suppress(UserError):
            return bool(choose_layout(list(value[0]), None, ""))
    return False


class _Reader:
    def __init__(self, layout: Layout, field: Field, source: Source) -> None:
        self._layout, self._source = layout, source
        self._is_named = field is not None
        self._adds_prompt = isinstance(field, str) and bool(layout.prompt)
        self._quoted = False if layout.main == "text" else None
        """Whether the main field's strings hold conversations. The first with content decides."""
        is_text = layout.main in ("text", "content") or layout.prompt
        self._printed = False if is_text else layout.main == TOKENS or None
        """Likewise, whether they hold tokens."""
        self._left_out = set(source.remarks.get(UNREAD_FIELDS, ()))
        self._place, self._unread = "", dict[str, Any]()
        """The place of the present record, and those of its fields that have not been taken yet."""

    def read(self, record: Record) -> list[Content]:
        record = self._as_meant(record)
        self._place, self._unread = record.place, dict(record.fields)
        for name in self._layout.required:
            if name not in record.fields:
                raise UserError(
                    f"{record.place} has no field {name!r}, unlike the file's first record: "
                    "add it, or put records of each kind into a file of their own"
                )
        if not (found := self._pair() if self._layout.prompt else self._single(record)):
            self._source.empty_records += 1
        elif new := [name for name in self._unread if name not in self._left_out]:
            self._left_out.update(new)
            self._source.remarks[UNREAD_FIELDS] += new
        return found

    def _as_meant(self, record: Record) -> Record:
        """Undoes what a table does to the lists in a record that it writes out."""
        place, fields = record
        if isinstance(cell := fields.get(main := self._layout.main), str) and cell.strip():
            if self._printed is None:
                self._printed = bool(PRINTED_TOKENS.fullmatch(cell))
            if self._printed:
                return Record(place, from_cells(fields, main, place))
            if isinstance(fields.get(TOKENS), str) and not fields.keys().isdisjoint(LABELS):
                return Record(place, from_cells(fields, TOKENS, place))
        if any(is_from_a_table(fields.get(name)) for name in (main, *self._layout.prompt)):
            return Record(place, {name: without_nulls(value) for name, value in fields.items()})
        return record

    def _single(self, record: Record) -> list[Content]:
        value = self._take_content(name := self._layout.main)
        if value is None:
            return []
        if isinstance(value, str):
            if name in CONVERSATIONS and (not self._is_named or _ROLE.search(value)):
                raise UserError(
                    f"{name!r} in {self._place} is a string, and no list of messages in JSON: save the data "
                    f"as JSON Lines, or if it is plain text to be learnt whole, name that field 'text'"
                )
            _refuse_unread_labels(record, name)
            if not self._is_named:
                _refuse_unread_answer(record, name, value)
            return [_BLANK_LINES.sub("", value.rstrip())]
        if _is_tokens(value):
            self._unread = {key: item for key, item in self._unread.items() if key not in BESIDE_TOKENS}
            return list(sequences(np.array(value), record.fields, record.place))
        self._refuse_bad_answer("false")
        messages, beside = self._messages(value, name), [key for key in ANSWERS if key in self._unread]
        if beside and all(message["role"] != "assistant" for message in messages):
            raise _no_answer(name, self._place, beside[0])
        if messages[-1]["role"] == "user" and (given := next(filter(self._unread.get, beside), None)):
            raise _no_answer(name, self._place, given)
        return [self._chat(messages)]

    def _refuse_bad_answer(self, *bad: str) -> None:
        """Data for learning from feedback labels each answer as good or bad."""
        if (verdict := str(self._unread.get(VERDICT)).lower()) in bad:
            raise UserError(
                f"{self._place} has the {VERDICT!r} {verdict}, which marks an answer that should not be "
                "learnt: leave such records out, or rename that field if it means something else"
            )

    def _pair(self) -> list[Content]:
        """Only the answer is learnt, also where the prompt is a conversation with earlier answers."""
        is_text = isinstance(self._unread.get(self._layout.main), str)
        layout, answer = self._layout, self._take_part(self._layout.main)
        if layout.main == "completion":
            self._refuse_bad_answer("false", "0")
        parts = {name: self._take_part(name) for name in layout.prompt}
        if answer is None:
            return []
        if layout.prompt == INPUTS and (late := [name for name in PROMPTS if self._unread.get(name)]):
            raise UserError(f"{self._place} has {late[0]!r}, unlike the file's first record: add it there")
        if self._adds_prompt:
            self._source.note(Note(f"Read the prompt before {layout.main!r} in ", "record", is_new=True))
        prompt: list[Message] = []
        for name, part in parts.items():
            if isinstance(part, str) and prompt and prompt[-1].keys() == {"role", "content"}:
                prompt[-1]["content"] += f"\n\n{part}"
            elif isinstance(part, str):
                prompt.append({"role": "user", "content": part})
            elif part is not None:
                prompt += [message | {"weight": 0} for message in self._messages(part, name)]
        if not isinstance(answer, str):
            turns = _continued(prompt, answers := self._messages(answer, layout.main))
            if is_text and prompt and len(turns) > len(answers) and answers[0]["role"] != "assistant":
                raise UserError(
                    f"{layout.main!r} in {self._place} holds a conversation in JSON that does not answer its "
                    "prompt: write the record as `messages`, in which a `content` may be any text"
                )
            return [self._chat(turns)]
        if not prompt:
            self._source.note(Note("Learnt ", "answer", " whose prompt is empty"))
        messages = [*self._history(), *(prompt or [{"role": "user", "content": ""}])]
        chat = self._chat([*messages, {"role": "assistant", "content": answer}])
        if not all(isinstance(part, str | None) for part in parts.values()):
            return [chat]
        return [chat._replace(kind="completion" if layout.main == "completion" else "instruction")]

    def _history(self) -> list[Message]:
        """Instruction data may list the earlier turns as pairs of a question and its answer."""
        if isinstance(given := self._unread.get(HISTORY), str) and not given.lstrip().startswith("["):
            return []  # It is an ordinary field of that name.
        pairs = listed(self._take(HISTORY), HISTORY, self._place)
        if is_conversation(pairs):
            return self._messages(pairs, HISTORY)
        if not all(isinstance(pair, list) and list(map(type, pair)) == [str, str] for pair in pairs):
            raise UserError(
                f"{HISTORY!r} in {self._place} is not a list of pairs of a question and its answer: mend it"
            )
        turns = (zip(("user", "assistant"), pair, strict=True) for pair in pairs)
        return [{"role": role, "content": text} for turn in turns for role, text in turn]

    def _messages(self, value: Any, name: str) -> list[Message]:
        if not is_conversation(value):
            raise UserError(
                f"{name!r} in {self._place} is not text or tokens, nor messages with a `role` and a "
                f"`content`, but {value!r:.60}: mend it, or set the task's `field` to another"
            )
        return [read_message(message, self._place, self._source) for message in value]

    def _chat(self, messages: list[Message]) -> Chat:
        """The messages, with all that the record has beside them for a chat template."""
        for name in MEDIA:
            if self._unread.pop(name, None):
                raise UserError(
                    f"{self._place} has {name!r} beside its text, and the model reads only text: "
                    "leave such records out, or remove that field"
                )
        for name in filter(SWITCH_NAME.search, self._unread):
            # A whole record that is switched on is learnt anyway.
            is_on = "mask" not in name.lower() and str(self._unread[name]).lower() in ("true", "1", "1.0")
            is_for_tokens = name in BESIDE_TOKENS and self._unread.get(TOKENS) is not None
            if not (is_on or is_for_tokens) and is_switch(name, decoded(self._unread[name])):
                raise unknown_switch(name, "the record", self._place)
        for name in SYSTEMS:
            if isinstance(given := self._unread.get(name), dict) and "parts" in given:  # As Gemini has it.
                self._unread[name] = given["parts"]
            if messages[0]["role"] != "system" and (system := self._take_part(name)):
                self._source.note(Note(f"Read {name!r} as the system prompt of ", "record", is_new=True))
                messages = [read_message({"role": "system", "content": system}, self._place, self._source),
                            *messages]  # fmt: skip
        if not isinstance(settings := decoded(self._take(SETTINGS) or None), dict | None):
            raise UserError(f"{SETTINGS!r} in {self._place} is not a JSON object: write it as one")
        if settings:
            self._source.note(Note(f"Gave the chat template the {SETTINGS!r} of ", "record", is_new=True))
        return Chat(messages, self._place, self._take(TOOLS), settings)

    def _take_content(self, name: str) -> object:
        """The field's value, with a conversation in a string decoded. It is None if the field is empty."""
        if isinstance(value := self._take(name), str) and (text := value.strip()):
            if self._quoted is None and not _NO_MESSAGES.fullmatch(text):
                self._quoted = bool(_MESSAGES.match(text))
            if self._quoted is not False:
                value = listed(text, name, self._place)
        return _unless_empty(value)

    def _take_part(self, name: str) -> object:
        """The same for a prompt or an answer, which may also be a number, or JSON that is no conversation."""
        value = self._take(name)
        messages = decoded(value) if isinstance(value, str) and _MESSAGES.match(value) else None
        if is_conversation(messages) and has_usual_role(cast(list[Message], messages)):
            return messages
        if isinstance(value, str) and _PRINTED_MESSAGES.match(value) and _ROLE.search(value):
            raise UserError(
                f"{name!r} in {self._place} has messages as Python prints them: write them as JSON"
            )
        if is_conversation([value]):
            return [value]
        return str(value) if type(value) in (int, float) else _unless_empty(value)

    def _take(self, name: str) -> object:
        value = self._unread.pop(name, None)
        if name not in self._layout.required and isinstance(value, float) and isnan(value):
            return None  # pandas writes a missing value so.
        try:
            json.dumps(value, allow_nan=False, ensure_ascii=False, default=repr).encode()
        except (ValueError, RecursionError) as error:
            raise UserError(
                f"{self._place} has NaN, infinity or half a surrogate pair in {name!r} ({error}): "
                "write text there, or leave the record out"
            ) from error
        return value


def _unless_empty(value: object) -> object:
    return None if value == [] or (isinstance(value, str) and not value.strip()) else value


def _continued(prompt: list[Message], answers: list[Message]) -> list[Message]:
    """Some data sets repeat the prompt among the answer's messages. Then only what follows it is learnt."""
    asked, turns = ([(each["role"], each.get("content")) for each in side] for side in (prompt, answers))
    for end in range(len(prompt), len(answers) + 1):
        if turns[end - len(prompt) : end] == asked:
            return [message | {"weight": 0} for message in answers[:end]] + answers[end:]
    return prompt + answers


def _is_tokens(value: object) -> bool:
    return isinstance(value, list) and all(type(token) is int and 0 <= token < 1 << 32 for token in value)


def _no_answer(field: str, place: str, answer: str) -> UserError:
    return UserError(
        f"{field!r} in {place} has no answer at its end: to learn {answer!r} as its answer, "
        "set the task's `field` to that"
    )


def _refuse_unread_answer(record: Record, field: str, text: str) -> None:
    """The text beside an answer may be the whole example, or only what the answer is about."""
    for name in ANSWERS:
        if isinstance(answer := record.fields.get(name), str) and answer.strip() not in text:
            raise UserError(
                f"{name!r} in {record.place} is no part of its {field!r}: to learn it, set the task's "
                f"`field` to a list of the prompt's fields and then {name!r}. To learn only {field!r}, "
                "set `field` to that"
            )


def _refuse_unread_labels(record: Record, field: str) -> None:
    """A data set that was tokenized often keeps its text, in which nothing marks the prompt."""
    if record.fields.keys().isdisjoint(LABELS) or not _is_tokens(record.fields.get(TOKENS)):
        return
    for found in sequences(np.array(record.fields[TOKENS]), record.fields, record.place):
        if isinstance(found, Labelled) and found.has_prompt:
            raise UserError(
                f"{found.place} leaves tokens out of the loss, but all of {field!r} would count: "
                f"set the task's `field` to {TOKENS!r}, or remove the labels"
            )
