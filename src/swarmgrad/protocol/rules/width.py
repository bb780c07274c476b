"""The width of a try: how many crews it has. Changes of it are rationed.

The width decides the split into jobs and columns, and so every rounding error of the step. Attackers can
change how many crews there could be by coming and going, and would choose the errors that they like best.
"""

from itertools import chain, pairwise
from math import isqrt

from msgspec import UNSET

from swarmgrad.protocol.rules.draft import Draft
from swarmgrad.protocol.rules.ring import Crew, Ring
from swarmgrad.protocol.rules.state import Width

SPARE_CHANGES = 8
"""The width rises only while fewer changes than these have yet to be paid for."""
PRICE_STEPS, LEAST_PRICE_STEPS = 128, 8
"""So many steps of one batch pay for a change. Rounding errors shrink with the root of a step's batches."""


def limit(draft: Draft, ring: Ring, crews: list[Crew], least: int) -> list[Crew]:
    """These crews, or fewer and larger ones with the same members."""
    training = draft.state.training
    if draft.state.revision < 2:
        return crews
    if training.width is UNSET or not (ring.hostile or training.setbacks):
        training.width = Width(len(crews), training.step)
    elif not training.setbacks:
        training.width = following(
            training.width, len(crews), training.step, draft.rules.workload.step_batches
        )
    return _merged(ring, crews, least, training.width.crews)


def following(width: Width, crews: int, step: int, step_batches: int) -> Width:
    """It falls at once, or a crew would need two jobs. Attackers cannot make it swing by two thirds."""
    price = max(LEAST_PRICE_STEPS, isqrt(PRICE_STEPS**2 // step_batches))
    if 3 * crews > 5 * width.crews:
        return Width(crews, width.paid_at)
    if crews < width.crews or (crews > width.crews and width.paid_at < step + SPARE_CHANGES * price):
        return Width(crews, min(max(width.paid_at, step) + price, step + 2 * SPARE_CHANGES * price))
    return width


def _merged(ring: Ring, crews: list[Crew], least: int, count: int) -> list[Crew]:
    if len(crews) <= count:
        return crews
    members = tuple(chain(*crews))
    even = [members[a:b] for a, b in pairwise(at * len(members) // count for at in range(count + 1))]
    if all(ring.is_enough(crew, least) for crew in even):
        return even
    borders = pairwise(at * len(crews) // count for at in range(count + 1))
    return [tuple(chain(*crews[a:b])) for a, b in borders]
