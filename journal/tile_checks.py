"""The traffic of the rivals in tile-checks.md, imitated in the simulator of commit 9001c29.

    PYTHONPATH=benchmarks python journal/tile_checks.py ATTESTERS TILE_BITS FEWEST_TILES simulate home ...

The further arguments are those of `wide_area.py`. Any ATTESTERS of the committee pass a tile, and with 0 its
owner's word does. That is not safe: only the bytes and the waits are the rival's. -1 keeps the real lines.
"""

import sys

import simulating
import wide_area

from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.rules.parts import grid
from swarmgrad.protocol.rules.training.attesters import Attesters

wanted, tile_bits, grid.MIN_TILES = map(int, sys.argv[1:4])
del sys.argv[1:4]
drawn = Attesters.__init__


def alone(self, view, row, column):
    drawn(self, view, row, column)
    self.line = [view.grid.owner(row, column)]


Attesters.__init__ = drawn if wanted else alone
if wanted >= 0:
    Attesters.suffice = lambda self, signers: len(signers) >= max(wanted, 1)
simulating.Precision = lambda: Precision(4, tile_bits, 4)
simulating.ROUNDS_IN_A_RUN = simulating.ENDLESS
wide_area.main()
