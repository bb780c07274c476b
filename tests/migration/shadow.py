"""A pytest plugin that has this tree's reader follow every valid block of an old release's own tests.

Run that release's simulated tests with its Python, `-p shadow`, and this folder on PYTHONPATH. A test fails
if the reader's state ever differs from the release's. SHADOW_LOG names a file for the numbers of blocks.
"""

import os
from collections import Counter
from importlib import import_module
from pathlib import Path

import pytest

from swarmgrad import node
from swarmgrad.protocol.rules import cases, ledger

FIELDS = """step seen away away_since waiting probation newcomers banned invitations unused_invitations
counted_invitations unanswered handover_until hands dealt returned draw juror_debt distrust_until vetoes
convicted unfit""".split()  # noqa: SIM905


# The release has no package of this name, so only the reader comes from this tree.
node.__path__.append(f"{Path(__file__).parents[2]}/src/swarmgrad/node")
reader = import_module("swarmgrad.node.formats.format4.ledger")


def differences(mine, view):
    state, later = view.state, ["uncounted", "unproven_steps", "void_below"] * mine.run.is_format5
    pairs = {name: (getattr(mine, name), getattr(state, name)) for name in FIELDS + later}
    pairs["voters"] = mine.voters, view.grid.voters
    pairs["places"] = mine.layout.places, state.layout.seats + state.layout.probationers
    pairs["cases"] = list(mine.cases), [key for key, case in state.cases.items() if case.charge != 3]
    pairs["trainers"] = mine.trainers, view.lineup.trainers if view.lineup else set(view.grid.place)
    return [name for name, (ours, theirs) in pairs.items() if ours != theirs]


@pytest.fixture(autouse=True)
def shadow(monkeypatch):
    genesis, extend, wrong, counts = ledger.genesis, ledger.extend, [], Counter()

    summon, my_summon = cases.summon, reader.cases.summon

    def note_kind(view, state, *, redraw, idle):
        if cases.summon is not note_kind:  # The test tells the courts what kind of block this is.
            monkeypatch.setattr(
                reader.cases, "summon", lambda *two, **_: my_summon(*two, hasty=redraw, idle=idle)
            )
        return summon(view, state, redraw=redraw, idle=idle)

    def begin(run, run_id, verifier):
        view = genesis(run, run_id, verifier)
        view.mine = reader.genesis(reader.decode(run.encode(), reader.Run), run_id)
        return view

    def follow(view, data, **options):
        after = extend(view, data, **options)
        # A test may have edited the state by hand, which no reader could follow.
        if hasattr(view, "mine") and not hasattr(after, "mine") and not differences(view.mine, view):
            after.mine = mine = reader._extend(view.mine, reader.decode(data, reader.Block), after.state.tip)
            wrong.extend((mine.height, name) for name in differences(mine, after))
            watched = *FIELDS, "height", "voters", "near_misses", "unproven_steps", "void_below", "cases"
            counts.update(name for name in watched if getattr(mine, name) != getattr(view.mine, name))
        return after

    monkeypatch.setattr(cases, "summon", note_kind)
    monkeypatch.setattr(ledger, "genesis", begin)
    monkeypatch.setattr(ledger, "extend", follow)
    yield
    with open(os.environ.get("SHADOW_LOG", os.devnull), "a") as log:
        log.writelines(f"{name} {count}\n" for name, count in counts.items())
    assert not wrong
