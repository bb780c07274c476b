"""How a vector is cut into pieces, whose packed bytes are the same for any number of columns.

Runs of `width` floats are dealt to the pieces in turn, so each piece is an even sample of the whole vector.
A column is a range of pieces, and holds their runs in the vector's order. journal/roots.md has the costs.
"""

from typing import NamedTuple, Self

BLOCK_FLOATS = 128
FEWEST = 15
"""A short vector has narrower runs, so that it fills so many pieces, and the columns of 100 members."""
USUAL = 360
"""Most counts of columns divide it, or nearly. Every column is padded to the size of the largest."""
MOST = 8 * USUAL
LONG_PIECE_RUNS = 256
"""A piece of so many is hashed at full speed, so a long vector has more pieces rather than longer ones."""


class Shape(NamedTuple):
    floats: int
    columns: int
    pieces: int
    width: int

    @classmethod
    def of(cls, floats: int, columns: int) -> Self:
        width = min(BLOCK_FLOATS, 1 << max(floats // FEWEST, 1).bit_length() - 1)
        runs = max(-(-floats // width), 1)
        wanted = min(MOST, USUAL * max(runs // (USUAL * LONG_PIECE_RUNS), 1))
        turns = -(-runs // wanted)
        return cls(floats, columns, -(-runs // turns), width)

    @classmethod
    def by_column(cls, floats: int, columns: int) -> Self:
        """Each column is one piece, as in the stored steps of formats 4 and 5."""
        return cls(floats, columns, columns, min(BLOCK_FLOATS, -(-floats // columns)))

    @property
    def widest(self) -> int:
        """The most pieces in a column."""
        return -(-self.pieces // self.columns)

    @property
    def turns(self) -> int:
        """The runs in each piece."""
        return -(-self.floats // (self.pieces * self.width))

    def span(self, column: int) -> range:
        """A column's pieces. It has none only if there are more columns than pieces."""
        if not 0 <= column < self.columns:
            raise ValueError("there is no such column")
        return range(column * self.pieces // self.columns, (column + 1) * self.pieces // self.columns)

    def blocks_before(self, column: int, start: int) -> int:
        """How many of a column's blocks come before the run that starts at this float."""
        (turn, piece), span = divmod(start // self.width, self.pieces), self.span(column)
        return turn * self.widest + min(max(piece - span.start, 0), len(span))
