# Pieces and roots

**Changed in part.** An update still has one root for any number of columns. The grid and the pledges went with format 6, in favour of [crews on a ring](ring-rules.md).

A gradient was named by one digest for each column. So a new layout with other columns voided every gradient and every check of its step, and a step of rounds can take an hour.
Pledges, and work that outlasts blocks, need a name that holds on any grid.

## The options

Each run of 128 values already drew its rounding noise by its place in the whole vector, so its bytes never depended on the grid. Only the name did, and the width of a tiny model's runs.

| Option | Why not |
|---|---|
| Fix the number of columns with the step's draw | Columns must be a multiple of the committees, so no layout that has lost members could begin within a step |
| Let checkers keep the packed bytes, and sign new digests for a new grid | No padding and no second hash. But each member holds up to 15 gradients, and every confirmation is made again |
| Only counts of columns that divide the number of pieces | It keeps run i in column i mod c, but such a column is no range of the tree, so its path is nearly all the leaves |
| Pieces as stretches of the vector | Columns would hold different tensors, and their radii would not carry over to a new layout |
| **Runs dealt to pieces in turn, and a column is a range of pieces** | Chosen. None of the others was built |

A column holds its runs in the vector's order, so the kernels still read and write memory in sequence, and hashing pays for one transposed copy.
All columns have one size. Padding is never read, so it need not be hashed. Each leaf covers the input's key of noise, since the same codes mean other values under another key.
Formats 4 and 5 are the case of one piece for each column, and the hashes of their arithmetic are still tested.

## Costs

`benchmarks/roots.py`, with 10M floats at 4 bits and 33 columns, on one core of a busy machine. Times are the best of nine.

| | One piece for each column | 359 pieces |
|---|---|---|
| Bytes of a gradient | 5,314,056 | 5,381,376 |
| Its paths | | 8,960 |
| Packing | 8.3 ms | 7.4 ms |
| The optimizer | 13.6 ms | 12.1 ms |
| The inputs' digests | 0.9 ms | 1.0 ms |
| The root | | 3.9 ms |
| Opening all inputs, as for one bundle | | 5.4 ms |

So among 1,000 peers, a dozen bundles and four roots add about 80 ms to a step. Tiles carry their inputs' paths, which adds 5% to a tile.
Padding is under 5% for 2, 3, 5, 15, 22, 33 or 37 columns, and about 10% for 44 or 133. Only a squeezed layout of hundreds of columns pays more, and always under twice. A model of 24M floats or more has further pieces.

A model of under 1,920 floats has narrower runs, so that it fills at least 15 pieces. We began with 32, which made a gradient of 300 floats twelve times as large. With more columns than pieces, some are empty.

BLAKE3's binding gave up the interpreter's lock for each piece. Beside a thread that never stops running Python, a root took 0.7 s. [One native call](processor-time.md#after-every-gradient-was-repeated) now hashes all pieces, in 0.9 ms.

## A test that had passed by luck

The new sizes made one seed of `test_no_round_is_given_up_while_tiles_are_on_their_way` fail. Voters whose own column was quick gave up on a plan before a usual step's time had passed. They now wait for that long.
Two other seeds of 60 lose a round both before and after this work, for a cause that we did not find.
