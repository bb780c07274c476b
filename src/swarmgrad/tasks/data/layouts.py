"""Decides from the names of a file's fields which of them are trained on."""

import re
from collections.abc import Sequence
from typing import NamedTuple

from swarmgrad.errors import UserError
from swarmgrad.tasks.data.labels import BESIDE_TOKENS, LABELS

Field = str | Sequence[str] | None
"""The task's `field`: one name, the names of a prompt's parts and then of its answer, or nothing."""

TOKENS, TOOLS, SETTINGS, HISTORY, VERDICT = "input_ids", "tools", "chat_template_kwargs", "history", "label"
CONVERSATIONS = "messages", "conversations", "conversation", "contents"
SYSTEMS = "system", "system_prompt", "system_instruction", "systemInstruction"
MEDIA = "image", "images", "audio", "audios", "video", "videos"
PROMPTS = "instruction", "prompt", "question", "query", "problem"
INPUTS = "context", "input"
"""What a prompt refers to. Most records may lack these."""
ANSWERS = "completion", "output", "response", "answer", "solution"
SWITCH_NAME = re.compile(r"mask|(?<!cons)train|(?<!g)loss|weight", re.IGNORECASE)
"""Part of the name of a field that may say which of a record's answers are to be learnt."""


class Layout(NamedTuple):
    """The fields that the records of one file are read by."""

    main: str
    """It holds the text, the tokens, the conversation or the answer."""
    prompt: tuple[str, ...] = ()
    """They are joined into the prompt for that answer."""

    @property
    def required(self) -> list[str]:
        return [name for name in self.prompt if name not in INPUTS] + [self.main]

    def columns(self, names: Sequence[str], *, nested: bool) -> list[str]:
        """Those of a table that may be needed. `nested` says whether the main one holds lists."""
        wanted = {self.main, *(self.prompt or ANSWERS)}
        if nested or self.main != "text":
            wanted |= {
                TOOLS,
                SETTINGS,
                HISTORY,
                VERDICT,
                *SYSTEMS,
                *MEDIA,
                *filter(SWITCH_NAME.search, names),
            }
        if nested or self.main != "text" or not set(LABELS).isdisjoint(names):
            wanted |= {TOKENS, *BESIDE_TOKENS}
        return [name for name in names if name in wanted]


def choose_layout(names: Sequence[str], field: Field, place: str) -> Layout:
    """The layout of a file whose first record, which is at `place`, has fields of these `names`."""
    if field is None:
        return _usual_layout(names, place)
    for name in [field] if isinstance(field, str) else field:
        if name not in names and (name not in INPUTS or name in (field, field[-1])):
            raise UserError(f"{place} has no field {name!r}, but {list(names[:12])}: {_advice(names)}")
    if not isinstance(field, str):
        return Layout(field[-1], tuple(field[:-1]))
    # Whoever names the answer of a pair does not mean to drop its prompt.
    return Layout(field, _prompt_of(names, place) if field in (*ANSWERS, "chosen", "target") else ())


def _usual_layout(names: Sequence[str], place: str) -> Layout:
    if "text" in names:
        return Layout("text")
    if "rejected" in names:
        raise UserError(
            f"{place} compares a chosen answer with a rejected one, and swarmgrad does not train on "
            'preferences: to learn the chosen answers, set the task\'s `field` to "chosen"'
        )
    found = [Layout(name) for name in CONVERSATIONS if name in names]
    if not set(names).isdisjoint((*PROMPTS, "input")):
        found += [Layout(name, _prompt_of(names, place)) for name in ANSWERS if name in names]
    found = found or [Layout(name) for name in (TOKENS, "content") if name in names and "role" not in names]
    if len(found) > 1:
        raise UserError(
            f"{place} could be read by {' or by '.join(repr(layout.main) for layout in found)}: "
            "set the task's `field` to the one that the model should learn"
        )
    if not found:
        raise UserError(f"{place} has no field 'text', but {list(names[:12])}: {_advice(names)}")
    return found[0]


def _prompt_of(names: Sequence[str], place: str) -> tuple[str, ...]:
    prompts = [name for name in PROMPTS if name in names] or [name for name in CONVERSATIONS if name in names]
    if len(prompts) > 1:
        raise UserError(
            f"{place} could have its prompt in {' or in '.join(map(repr, prompts))}: set the task's `field` "
            "to a list of the fields that make up the prompt, followed by that of the answer"
        )
    return (*prompts, *INPUTS) if prompts or "input" in names else ()


def _advice(names: Sequence[str]) -> str:
    pair = ", or to a list with that of the prompt and then that of the answer" if len(names) > 1 else ""
    return f"set the task's `field` to the name of the text or conversation{pair}"
