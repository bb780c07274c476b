"""The exchange of direct.md with one part switched off, in the simulator of commit b0a83e6a.

    PYTHONPATH=benchmarks python journal/direct.py RIVAL simulate home-attacked --few-train true ...

The further arguments are those of `wide_area.py`. RIVAL is `none`, `no-refusals`, `no-lines` or `no-sparing`.
"""

import sys

import wide_area

from swarmgrad.protocol.step import cell, intake, orders

rival = sys.argv.pop(1)
answer = orders.Supplier._answer


def never_refuse(self, peer, order):
    """The promise is still true, and the buyer waits for it."""
    self._needs = 10**6
    answer(self, peer, type(order)(order.height, order.item, 1e6 * order.seconds))


if rival == "no-refusals":
    orders.Supplier._answer, orders.FEWEST_BLOBS = never_refuse, 100
elif rival == "no-lines":
    cell.Intake = lambda stage, reports, _, *rest: intake.Intake(stage, reports, {}, *rest)
    intake.Rota = type("Alone", (intake.Rota,), {"front": lambda *_: []})
elif rival == "no-sparing":
    orders.SPARING = 0
wide_area.main()
