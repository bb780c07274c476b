"""How large a statement may be. Its type allows for the largest swarm, and these bounds for this one.

A statement is held to them both when it is heard and when it is accused, so whatever is used can be accused.
"""

from swarmgrad.protocol.rules.parts.radius import LENGTH_BYTES
from swarmgrad.protocol.rules.parts.speeds import Timing
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.blocks import Signed, SliceResult, encode
from swarmgrad.protocol.types.run import BATCH_NUMBER_BYTES
from swarmgrad.protocol.types.statements import (
    FINGERPRINT_BYTES,
    MAX_BATCHES,
    MAX_PATH_BYTES,
    Checked,
    Claim,
    Input,
    Plan,
    Statement,
    Tile,
)

MAX_INPUT_BYTES = 200 + MAX_BATCHES * BATCH_NUMBER_BYTES + MAX_PATH_BYTES
"""No encoding of an `Input` is longer."""
TIMING_BYTES = len(Timing._fields)


def is_lean(view: View, statement: Statement) -> bool:
    """Whether no field is longer than an honest peer's could be. Only a plan needs the view of its height."""
    members = len(view.state.membership.members)
    match statement:
        case Tile(inputs=inputs):
            return (
                len(statement.timings) <= TIMING_BYTES * len(inputs)
                and len(statement.outcome.lengths) <= LENGTH_BYTES * len(inputs)
                and all(len(given.body) <= MAX_INPUT_BYTES for given in inputs)
            )
        case Claim():
            return _fits(statement.result, members)
        case Plan(columns=columns):
            rows = max(map(len, columns), default=0)
            return rows <= view.parts and len(statement.slow) <= view.grid.columns // 8 + 1
    return True


def is_lean_word(signed: Signed, told: Checked | Input) -> bool:
    """Whether it is encoded as briefly as an honest peer's. A leader must pass it on to others."""
    return len(signed.body) <= (MAX_INPUT_BYTES if isinstance(told, Input) else len(encode(told)))


def _fits(result: SliceResult, members: int) -> bool:
    return (
        max(map(len, (result.rows, result.contributors, result.afresh))) <= members // 8 + 1
        and max(len(result.lengths), len(result.outcome.lengths)) <= LENGTH_BYTES * members
        and len(result.timings) <= TIMING_BYTES * members
        and len(result.residues) <= FINGERPRINT_BYTES * members
    )
