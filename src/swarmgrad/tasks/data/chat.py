"""Turns conversations, and prompts with answers, into windows in which only the answers are predicted.

Two things hold for each, or it is refused. Each piece of an answer is learnt, and none of another message.
And the tokens before the last answer are those with which the model will be asked for it.
"""

import re
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from swarmgrad.errors import UserError
from swarmgrad.tasks.data.corpus import padded
from swarmgrad.tasks.data.documents import Passage, check_tokens
from swarmgrad.tasks.data.messages import ROLES, Chat, Message, counts
from swarmgrad.tasks.data.seams import Tokenized, beginning_as_asked, dividers_of, tokenized
from swarmgrad.tasks.data.spans import Rendering, Spans, laid_out, refuse_second_thoughts, untraceable
from swarmgrad.tasks.data.spreading import spread
from swarmgrad.tasks.data.templates import TEMPLATE_ERRORS, Fitted, Template, unread
from swarmgrad.tasks.data.tokenizing import MIXED, Frame
from swarmgrad.tasks.sources import Note, Source


class _Encoded(NamedTuple):
    tokens: NDArray[np.int64]
    """Those that are read but not predicted are stored as their complements."""
    notes: list[Note]


class ChatEncoder:
    def __init__(self, tokenizer: Any, stops: Sequence[int], vocabulary: int, window: int) -> None:
        """`stops` are the tokens at which the model ends an answer."""
        self._tokenizer, self._stops, self._vocabulary, self._window = tokenizer, stops, vocabulary, window
        self._template, self._frame = Template(tokenizer), Frame.of(tokenizer, stops, vocabulary)
        self._stop_texts = [text for stop in stops if stop < len(tokenizer) and (text := self._spelt(stop))]
        self._specials = tuple(str(each) for each in tokenizer.added_tokens_decoder.values() if each.special)
        self._dividers = dividers_of(tokenizer)
        spellings = (self._spelt(stop) or tokenizer.decode([stop]) for stop in stops if stop < len(tokenizer))
        self._any_stop = re.compile("|".join(map(re.escape, filter(None, spellings))) or "(?!)")

    def tokenize(self, passages: Iterable[Passage], source: Source) -> Iterator[bytes]:
        """One window for each conversation. `source` gets an account of all that is left out."""
        for tokens, notes in spread(self._encode_group, passages, self._size):
            source.notes.update(notes)
            answers = np.flatnonzero(tokens[1:] >= 0) + 1
            lost = np.count_nonzero(answers >= self._window)
            source.answer_tokens += len(answers)
            source.lost_answer_tokens += int(lost)
            source.longest = max(source.longest, int(answers.max(initial=0)))
            if not len(answers):
                source.note(Note("Left out ", "conversation", " without an answer to learn"))
            elif lost == len(answers):
                source.note(Note("Left out ", "conversation", " whose prompt fills the task's `context`"))
            else:
                if lost:
                    source.note(Note("Cut ", "conversation", " short at the task's `context`"))
                yield padded(tokens[: self._window], self._window)

    def _size(self, passage: Passage) -> int:
        return self._window + len(repr(passage.content))

    def _spelt(self, token: int) -> str:
        """How a text spells the token, if it is one that the tokenizer never makes of ordinary words."""
        return str(self._tokenizer.added_tokens_decoder.get(token, ""))

    def _encode_group(self, passages: list[Passage]) -> list[_Encoded]:
        return [self._encode(chat) for chat, _ in passages]

    def _encode(self, chat: object) -> _Encoded:
        if not isinstance(chat, Chat):
            raise UserError(MIXED)
        if chat.kind == "instruction" and _text_of(chat.messages[-2]).lstrip().startswith(self._specials):
            rendered = Note("Used no chat template for ", "prompt", " that a template has rendered already")
            tokens, notes = self._without_template(chat._replace(kind="completion"))
            return _Encoded(tokens, [*notes, rendered])
        if chat.kind == "completion" or (chat.kind == "instruction" and not self._tokenizer.chat_template):
            return self._without_template(chat)
        if not self._tokenizer.chat_template:
            raise UserError(
                "the data holds conversations, and the tokenizer has no chat template: "
                "set the task's `tokenizer` to that of a chat model of the same family"
            )
        try:
            trimmed = chat._replace(messages=list(map(self._without_last_stop, chat.messages)))
            fitted = self._template.fit(trimmed)
            tokens, notes = self._with_template(fitted.chat)
            self._check_pieces(fitted)
        except TEMPLATE_ERRORS as error:
            raise UserError(f"the chat template refuses {chat.place} ({error}): fix it") from error
        if trimmed != chat:
            notes.append(Note("Added no second end token in ", "conversation", is_new=True))
        if any(map(self._inner_stops, fitted.chat.messages)):
            notes.append(
                Note("Learnt an end token in the middle of an answer in ", "conversation", is_new=True)
            )
        return _Encoded(tokens, fitted.notes + notes + _notes_on_turns(fitted.chat))

    def _without_template(self, chat: Chat) -> _Encoded:
        """A completion follows its prompt directly. A blank line parts all other messages."""
        text, spans = "", []
        unread(chat)
        for number, message in enumerate(chat.messages):
            follows_directly = chat.kind == "completion" and number + 1 == len(chat.messages)
            text += "" if follows_directly or not text else "\n\n"
            if counts(message, chat):
                spans.append((len(text), len(text) + len(_text_of(message))))
            text += _text_of(message)
        if text.rstrip().endswith(tuple(self._stop_texts)):  # A rendered turn has a line break after its end.
            text = text.rstrip()
        (tokens, ends), notes = self._as_asked(text, spans[-1][0], chat)
        learnt = np.any([(start < ends) & (ends <= stop) for start, stop in spans], axis=0)
        before, after = self._frame.missing(tokens.tolist())
        check_tokens(np.array(before + after), self._vocabulary)
        masked = [*(~token for token in before), *np.where(learnt, tokens, ~tokens), *after]
        if chat.tools or chat.settings:
            notes.append(
                Note("Left out the tools or template settings of ", "record", ", which no template reads")
            )
        return _Encoded(np.array(masked, np.int64), notes)

    def _without_last_stop(self, message: Message) -> Message:
        """The template ends each answer, also one that has its end token already."""
        if message["role"] == "assistant" and isinstance(content := message.get("content"), str):
            for stop in filter(content.rstrip().endswith, self._stop_texts):
                return message | {"content": content.rstrip().removesuffix(stop)}
        return message

    def _inner_stops(self, message: Message) -> int:
        return sum(map(_text_of(message).count, self._stop_texts)) if message["role"] == "assistant" else 0

    def _with_template(self, chat: Chat) -> _Encoded:
        text, spans, notes = laid_out(self._template, chat)
        refuse_second_thoughts(chat, text, spans)
        found, seams = self._as_asked(text, max(spans.values(), default=(0, 0))[0], chat)
        masked, is_open = self._masked(chat, spans, found)
        return _Encoded(
            np.concatenate([masked, self._last_ending(chat)]) if is_open else masked, notes + seams
        )

    def _check_pieces(self, fitted: Fitted) -> None:
        """Lays the conversation out again with its marks, and sees which of them are learnt."""
        chat = fitted.marked
        text, spans, _ = laid_out(self._template, chat)
        learnt = []
        for number, (start, stop) in spans.items():
            endings = [found.end() for found in self._any_stop.finditer(text, start, stop)]
            learnt.append(
                range(start, min(endings[self._inner_stops(chat.messages[number]) :], default=stop))
            )
        for mark, owner in fitted.owners.items():
            if (place := text.find(mark)) < 0:
                raise untraceable(chat)
            is_learnt = any(place in each for each in learnt)
            if owner in spans and not is_learnt:
                raise UserError(
                    f"the chat template puts part of message {owner + 1} in {chat.place} where the model "
                    "does not write, so it would not be learnt: join answers that follow each other, remove "
                    "the text beside a tool call, or set the task's `tokenizer` to one with another template"
                )
            if is_learnt and owner not in spans:
                raise untraceable(chat)

    def _masked(self, chat: Chat, spans: Spans, found: Tokenized) -> tuple[NDArray[np.int64], bool]:
        """An answer is learnt up to a stop token. Also returns whether the last message lacks its stop."""
        (tokens, ends), masked = found, ~found.tokens
        for number, (start, stop) in spans.items():
            places = np.flatnonzero((start < ends) & (ends <= stop))
            endings = places[np.isin(tokens[places], self._stops)][self._inner_stops(chat.messages[number]) :]
            places = places[places <= endings[0]] if len(endings) else places
            masked[places] = tokens[places]
            if len(endings):
                continue
            if number + 1 == len(chat.messages):
                return masked, True
            first = np.count_nonzero(ends <= stop)
            ending = self._ending(tokens[first:])
            masked[first : first + len(ending)] = ending
        return masked, False

    def _tokens_of(self, text: str) -> Tokenized:
        check_tokens((found := tokenized(self._tokenizer, text)).tokens, self._vocabulary)
        return found

    def _as_asked(self, text: str, start: int, chat: Chat) -> tuple[Tokenized, list[Note]]:
        """The tokens of `text`. They begin with those that its first `start` characters have alone."""
        whole = self._tokens_of(text)
        if (found := beginning_as_asked(self._tokenizer, self._dividers, whole, text[:start])) is None:
            raise UserError(
                f"the tokenizer cannot part the prompt in {chat.place} from its answer: "
                "end the prompt with a whole word, and begin the answer with a blank"
            )
        note = Note("Kept the prompt's last token apart from the answer in ", "record", is_newer=True)
        return found, [] if found is whole else [note]

    def _ending(self, following: NDArray[np.int64]) -> NDArray[np.int64]:
        """Some models end an answer by beginning the next turn. This is that stop, after any blanks."""
        for count, token in enumerate(following, 1):
            if token in self._stops:
                return following[:count]
            if not self._tokenizer.decode([token]).isspace():
                break
        return following[:0]

    def _last_ending(self, chat: Chat) -> NDArray[np.int64]:
        """The same for the last message, as if the conversation went on."""
        role = "tool" if chat.messages[-1].get("tool_calls") else "user"
        longer = chat._replace(messages=[*chat.messages, {"role": role, "content": "?"}])
        with suppress(*TEMPLATE_ERRORS, UserError):  # The template may forbid that.
            tokens, ends = self._tokens_of((rendering := Rendering(self._template, longer)).text)
            return self._ending(tokens[ends > rendering.end_of(len(chat.messages))])
        return np.zeros(0, np.int64)


def _text_of(message: Message) -> str:
    content = message.get("content") or ""
    return content if isinstance(content, str) else "".join(part["text"] for part in content)


def _notes_on_turns(chat: Chat) -> list[Note]:
    """What is odd about its turns. If an unknown role seems to be that of the answers, it is refused."""
    answers = [message for message in chat.messages if counts(message, chat)]
    roles = [message["role"] for message in chat.messages]
    unknown = [role for role in roles if role not in ROLES]
    if unknown and "assistant" not in roles:
        raise UserError(
            f"{chat.place} has the `role` {unknown[-1]!r:.60}, and no answer to learn: "
            "give the answers the role 'assistant'"
        )
    notes = [
        Note("Read ", "message", f" with the role {role!r:.60}, but did not learn it") for role in unknown
    ]
    if answers and answers[0] is chat.messages[0]:
        notes.append(Note("Did not learn ", "answer", " that nothing comes before"))
    empty = (answer for answer in answers if not (_text_of(answer).strip() or answer.get("tool_calls")))
    return notes + [
        Note("Learnt ", "empty answer", ", which teaches the model to say nothing") for _ in empty
    ]
