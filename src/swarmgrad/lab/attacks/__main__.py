"""Lists the built-in attacks: `python -m swarmgrad.lab.attacks`."""

import inspect
from textwrap import indent

import msgspec

from swarmgrad.lab.attacks.catalogue import BUILT_IN


def main() -> None:
    for name, kind in BUILT_IN.items():
        fields = msgspec.structs.fields(kind)
        settings = ", ".join(f"{one.name} = {msgspec.json.encode(one.default).decode()}" for one in fields)
        print(name + " [provable]" * kind.punishable + (f" ({settings})" if settings else ""))
        print(indent(inspect.getdoc(kind) or "", "    "))


if __name__ == "__main__":
    main()
