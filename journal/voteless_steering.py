"""How far members without a vote steer the aggregate, if all of them are hostile.

python journal/voteless_steering.py VOTERS WAITING STEPS TACTIC
"""

import sys
from unittest.mock import patch

from swarmgrad.lab import steering
from swarmgrad.lab.attacks.coalition import TACTICS
from swarmgrad.protocol.rules.membership import membership
from swarmgrad.protocol.rules.state.view import View

voters, waiting, steps = map(int, sys.argv[1:4])
allies, first_layout = set(range(voters, voters + waiting)), membership.first_layout


def with_200_invitations(run, state):
    state.membership.waiting, state.membership.unused_invitations = set(allies), 200
    return first_layout(run, state)


with (
    patch.object(membership, "first_layout", with_200_invitations),
    patch.object(View, "voters_to_begin", 0),
    patch.object(steering, "allies_among", lambda _: allies),
):
    print(steering.measure_shift(steering.noisy_swarm(voters + waiting, steps), TACTICS[sys.argv[4]]))
