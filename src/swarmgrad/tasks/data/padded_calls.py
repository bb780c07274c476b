"""Tells the null arguments that a table has given a file's tool calls from those that the calls really have.

A table gives every call every argument that any tool has, and keeps them when it is written as JSON.
"""

from collections.abc import Iterator
from typing import Any

RECORDS_AHEAD = 1000
"""So many are looked at before the first null argument is kept or dropped."""


class Calls:
    """Those of one file, as far as it has been read."""

    def __init__(self) -> None:
        self._keys: set[tuple[str, ...]] = set()
        self._used: dict[str, set[str]] = {}
        """For each tool, the arguments that have had a value."""
        self._has_padded_tools = self.are_padded = False

    def add(self, fields: dict[str, Any]) -> bool:
        """Returns whether this record has a null argument."""
        has_nulls = is_news = False
        for name, arguments in _calls_in(fields):
            used = {key for key, value in arguments.items() if value is not None}
            has_nulls |= len(used) < len(arguments)
            if len(self._keys) < 2:
                is_news |= not (name in self._used and used <= self._used[name])
                self._keys.add(tuple(arguments))
                self._used.setdefault(name, set()).update(used)
        self._has_padded_tools |= has_nulls and _has_null_property(fields.get("tools"))
        if len(self._keys) > 1:
            self.are_padded = False
        elif has_nulls and not self.are_padded:
            self.are_padded = self._has_padded_tools or (is_news and self._has_unlike_tools())
        return has_nulls

    def _has_unlike_tools(self) -> bool:
        """Whether two tools each use an argument that the other never does."""
        kinds = sorted(self._used.values(), key=len)
        return not all(map(set.issubset, kinds, kinds[1:]))


def _calls_in(fields: dict[str, Any]) -> Iterator[tuple[str, dict[str, Any]]]:
    for messages in fields.values():
        for message in _objects(messages):
            for call in (*_objects(message.get("tool_calls")), message.get("function_call")):
                function = call.get("function") or call if isinstance(call, dict) else None
                if isinstance(function, dict) and isinstance(arguments := function.get("arguments"), dict):
                    yield str(function.get("name")), arguments


def _objects(value: object) -> list[dict[str, Any]]:
    is_listed = isinstance(value, list) and value and isinstance(value[0], dict)
    return [x for x in value if isinstance(x, dict)] if isinstance(value, list) and is_listed else []


def _has_null_property(tools: object) -> bool:
    """No schema has one."""
    for tool in _objects(tools):
        found: object = tool.get("function") or tool
        for key in "parameters", "properties":
            found = found.get(key) if isinstance(found, dict) else None
        if isinstance(found, dict) and None in found.values():
            return True
    return False
