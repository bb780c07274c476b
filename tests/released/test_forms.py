"""Each record that 00a47b9d sends keeps its form, or its peers would drop their links to later ones.

Run as a script, this writes `forms.json` for the swarmgrad that is installed.
"""

import json
from pathlib import Path

import msgspec

from swarmgrad.protocol.types import amendments, blocks, messages, statements

FORMS = Path(__file__).with_name("forms.json")


def _without_prose(schema):
    if isinstance(schema, dict):
        return {key: _without_prose(value) for key, value in schema.items() if key != "description"}
    return list(map(_without_prose, schema)) if isinstance(schema, list) else schema


def forms():
    """The tag of each, and the names, order, types and bounds of its fields."""
    kinds = {
        kind.__name__: kind
        for module in (blocks, messages, statements)
        for kind in vars(module).values()
        if isinstance(kind, type) and issubclass(kind, blocks.Record)
    } | {"Change": amendments.Change}
    _, schemas = msgspec.json.schema_components(kinds.values())
    return {
        name: _without_prose(schema) | {"fields": list(getattr(kinds.get(name), "__struct_fields__", ()))}
        for name, schema in sorted(schemas.items())
    }


def test_no_released_record_has_changed_its_form():
    released, present = json.loads(FORMS.read_text()), json.loads(json.dumps(forms()))
    # Like a new tag, this value is sent only once the run follows revision 2.
    present["Finding"]["enum"].remove(3)
    assert {name: present.get(name) for name in released} == released


if __name__ == "__main__":
    lines = (f"{json.dumps(name)}: {json.dumps(form)}" for name, form in forms().items())
    FORMS.write_text("{\n" + ",\n".join(lines) + "\n}\n")
