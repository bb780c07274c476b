"""Brings the usual spellings of a conversation into the one form that chat templates take."""

from contextlib import suppress
from typing import Any, Literal, NamedTuple

import msgspec

from swarmgrad.errors import UserError
from swarmgrad.tasks.sources import Note, Source

Message = dict[str, Any]

REASONING = "reasoning_content", "reasoning", "thinking"
"""The names under which data sets and templates keep what a model thought before it answered."""
ROLES = "system", "developer", "user", "assistant", "tool", "ipython"

_ROLE_KEYS, _CONTENT_KEYS = ("role", "from"), ("content", "value", "parts")
_OTHER_NAMES = {
    "human": "user",
    **dict.fromkeys(("gpt", "chatgpt", "model", "bot", "ai", "function_call", "tool_call"), "assistant"),
    **dict.fromkeys(("observation", "function", "function_response", "tool_response"), "tool"),
}
_TEXT_PARTS, _REASONING_PARTS = ("text", "input_text", "output_text"), ("thinking", "reasoning")
_GEMINI_CALLS, _GEMINI_RESULTS = ("functionCall", "function_call"), ("functionResponse", "function_response")
_NUMBERINGS = "id", "idx", "index", "turn"
_SWITCHES = "train", "training", "loss"
"""Other trainers leave an answer out of the loss if one of these is false."""


class Chat(NamedTuple):
    """A conversation, or a prompt with its answer."""

    messages: list[Message]
    place: str
    """Where it was read, for an error."""
    tools: object = None
    """As the record has them. They need be a list only for a template that reads them."""
    settings: dict[str, Any] | None = None
    """Further variables for the template."""
    kind: Literal["conversation", "instruction", "completion"] = "conversation"
    """A conversation needs a chat template. An instruction uses one if it can, and a completion never."""


def is_conversation(value: object) -> bool:
    return isinstance(value, list) and bool(value) and all(map(_is_message, value))


def _is_message(value: object) -> bool:
    if not isinstance(value, dict) or value.keys().isdisjoint(_ROLE_KEYS):
        return False
    return not value.keys().isdisjoint((*_CONTENT_KEYS, "tool_calls", "function_call"))


def has_usual_role(messages: list[Message]) -> bool:
    """Other JSON may have the keys of a message by chance, such as a payment's `from` and `value`."""
    roles = (str(message.get(key)).lower() for message in messages for key in _ROLE_KEYS)
    return any(role in ROLES or role in _OTHER_NAMES for role in roles)


def read_message(given: Message, place: str, source: Source) -> Message:
    """The message with a usual `role`, with text or text parts as its `content`, and with `tool_calls`."""
    message = {key: value for key, value in given.items() if value is not None}
    role = next((message.pop(key) for key in _ROLE_KEYS if key in message), None)
    content = next((message.pop(key) for key in _CONTENT_KEYS if key in message), None)
    if not isinstance(role, str):
        raise UserError(f"a message in {place} has the `role` {role!r:.40}: write 'user' or 'assistant'")
    name = role.strip(" .:").lower()
    usual = _OTHER_NAMES.get(name, name if name in ROLES else role)
    if usual != role:
        source.note(Note(f"Read the role {role!r} as {usual!r} in ", "message", is_new="role" in given))
    if isinstance(content, list) and any(map(_is_geminis_tool, content)):
        usual, content = _with_geminis_tools(content, message, usual, place)
    if name in ("function_call", "tool_call") and content:
        calls, content = decoded(content), ""
        message["tool_calls"] = [_call(call, place) for call in (calls if type(calls) is list else [calls])]
    elif call := message.pop("function_call", None):
        source.note(Note("Read `function_call` as a tool call in ", "message", is_new=True))
        message["tool_calls"] = [_call(call, place)]
    if calls := message.get("tool_calls"):
        message["tool_calls"] = calls = decoded(calls)
        if not (isinstance(calls, list) and all(isinstance(call, dict) for call in calls)):
            raise UserError(f"`tool_calls` in {place} is not a list of calls: write it as one")
    switches = {str(message.pop(key)).lower() for key in _SWITCHES if key in message}
    if switches & {"false", "0", "0.0"} and usual == "assistant":
        source.note(Note("Left ", "answer", " out of the loss, as the data asks", is_new=True))
        message["weight"] = 0
    if usual == "tool" and not isinstance(content, str | None) and not _has_parts(content):
        source.note(Note("Wrote what a tool returned as JSON in ", "message", is_new=True))
        content = as_json(content)
    if isinstance(content, list):
        if usual == "assistant":
            _refuse_switches(content, place)
        content = _text_parts(content, message, place)
    elif not isinstance(content, str | None):
        raise UserError(f"a message in {place} has the `content` {content!r:.40}: write text there")
    return {"role": usual} | ({} if content is None else {"content": content}) | message


def counts(message: Message, chat: Chat) -> bool:
    """Whether it is an answer that is to be learnt."""
    if message["role"] != "assistant":
        return False
    if (weight := message.get("weight")) not in (None, 0, 1):
        raise UserError(f"an answer in {chat.place} has the `weight` {weight!r:.20}: give it 0 or 1")
    return weight != 0


def answers_of(chat: Chat) -> list[int]:
    """The numbers of the messages that a model can be asked for, and is to learn."""
    return [number for number, message in enumerate(chat.messages) if number and counts(message, chat)]


def is_switch(key: str, value: object) -> bool:
    """Whether this could say if something is to be learnt. Each trainer has its own name for such a key."""
    if (key in _NUMBERINGS or key.endswith("_id")) and str(value).isdecimal():
        return False
    return _is_on_or_off(value)


def _is_on_or_off(value: object) -> bool:
    if isinstance(value, dict):
        return any(isinstance(item, bool | dict) and _is_on_or_off(item) for item in value.values())
    if isinstance(value, list):
        return bool(value) and all(map(_is_on_or_off, value))
    return str(value).lower() in ("true", "false", "0", "1", "0.0", "1.0")


def unknown_switch(key: str, owner: str, place: str) -> UserError:
    return UserError(
        f"{owner} in {place} has {key!r:.60}, which may say what is to be learnt, and is not read: "
        'remove it, and give each answer that should not be learnt "weight": 0'
    )


def _has_parts(content: object) -> bool:
    kinds = (*_TEXT_PARTS, "image", "image_url")
    return isinstance(content, list) and any(type(x) is dict and x.get("type") in kinds for x in content)


def _refuse_switches(parts: list[Any], place: str) -> None:
    for part in parts:
        for key in part if isinstance(part, dict) else ():
            if key not in ("thought", "text", part.get("type")) and is_switch(key, part[key]):
                raise unknown_switch(key, "a part of an answer", place)


def _text_parts(parts: list[Any], message: Message, place: str) -> list[dict[str, str]]:
    """The parts that are text. Those that are reasoning move into the `message`."""
    texts = []
    for given in parts:
        part = given if isinstance(given, dict) else {"text": given}
        kind = part.get("type") or ("thinking" if part.get("thought") else "text")
        text = part.get("text", part.get(str(kind)))
        if kind in _TEXT_PARTS and isinstance(text, str):
            texts.append({"type": "text", "text": text})
        elif kind in _REASONING_PARTS and isinstance(text, str):
            message[REASONING[0]] = f"{message.get(REASONING[0], '')}{text}"
        else:
            raise UserError(
                f"a message in {place} has a part that is not text ({given!r:.60}), and the model reads only "
                "text: leave such records out, and write a tool's call under `tool_calls`"
            )
    return texts


def _is_geminis_tool(part: object) -> bool:
    return isinstance(part, dict) and any(map(part.get, _GEMINI_CALLS + _GEMINI_RESULTS))


def _with_geminis_tools(parts: list[Any], message: Message, role: str, place: str) -> tuple[str, object]:
    """The message's role and content. Its calls move into the `message`."""
    tools, rest = list(filter(_is_geminis_tool, parts)), [x for x in parts if not _is_geminis_tool(x)]
    calls, results = (
        [part[key] for part in tools for key in keys if isinstance(part.get(key), dict)]
        for keys in (_GEMINI_CALLS, _GEMINI_RESULTS)
    )
    if len(calls) == len(tools) and all("name" in call for call in calls):
        named = ({"name": call["name"], "arguments": call.get("args") or {}} for call in calls)
        message["tool_calls"] = [_call(call, place) for call in named]
        return role, rest or ""
    if len(results) == len(parts) == 1 and "response" in results[0]:
        message["name"] = results[0].get("name")
        return "tool", as_json(results[0]["response"])
    raise UserError(
        f"a message in {place} has tools' parts that cannot be read: give each call a `name`, "
        "and each `functionResponse` a `response` and a message of its own"
    )


def _call(call: object, place: str) -> dict[str, Any]:
    if not (isinstance(call, dict) and "name" in call):
        raise UserError(f"a tool call in {place} is not JSON with a `name` and `arguments`: write it so")
    return {"type": "function", "function": call}


def decoded(value: object) -> object:
    """What a string of JSON stands for. Anything else comes back as it is."""
    if isinstance(value, str):
        with suppress(msgspec.DecodeError, RecursionError):
            return msgspec.json.decode(value)
    return value


def without_nulls(value: object) -> object:
    """A table gives every object every key that any in its column has."""
    if isinstance(value, dict):
        kept = {"content", "value"} if "role" in value or "from" in value else set()
        return {key: without_nulls(item) for key, item in value.items() if item is not None or key in kept}
    if isinstance(value, list) and value and isinstance(value[0], dict):
        return list(map(without_nulls, value))
    return value


def is_from_a_table(value: object) -> bool:
    """Whether these messages have been given each other's keys, as a question is given null `tool_calls`."""
    return isinstance(value, list) and any(
        isinstance(item, dict) and item.get("role") == "user" and item.get("tool_calls", ()) is None
        for item in value
    )


def as_json(value: object) -> str:
    return msgspec.json.format(msgspec.json.encode(value), indent=0).decode()


def listed(value: object, field: str, place: str) -> list[Any]:
    """Tables often keep a list of unlike things as a string of JSON."""
    try:
        given = msgspec.json.decode(value) if isinstance(value, str) else value
        return msgspec.convert(given or [], list)
    except (msgspec.DecodeError, RecursionError) as error:
        raise UserError(
            f"{field!r} in {place} is not a list in JSON ({error}): "
            "write it as one, or save the data as JSON Lines"
        ) from error
