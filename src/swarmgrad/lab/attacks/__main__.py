"""Lists the built-in attacks: `python -m swarmgrad.lab.attacks`."""

import inspect
from textwrap import indent

import msgspec

from swarmgrad.lab.attacks.catalogue import BUILT_IN, HEIRS


def main() -> None:
    for name, kind in BUILT_IN.items():
        fields = [one for one in msgspec.structs.fields(kind) if kind.punishable or one.name != "patient"]
        settings = ", ".join(f"{one.name} = {msgspec.json.encode(one.default).decode()}" for one in fields)
        print(name + " [provable]" * kind.punishable + (f" ({settings})" if settings else ""))
        print(indent(inspect.getdoc(kind) or "", "    "))
    print("\nThese names attack their nearest heir:")
    print(indent("\n".join(f"{name}: {heir}" for name, heir in HEIRS.items()), "    "))


if __name__ == "__main__":
    main()
