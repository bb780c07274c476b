"""From a claim to a finding, for a checker and a juror alike."""

from collections.abc import Callable

from swarmgrad.protocol.context import Scope
from swarmgrad.protocol.disputes.health import Health
from swarmgrad.protocol.jobs import Check, Confirm, Unsteady
from swarmgrad.protocol.rules.training import gradients
from swarmgrad.protocol.rules.training.roots import Answer
from swarmgrad.protocol.rules.trials.claims import Claim
from swarmgrad.protocol.types.blocks import Finding
from swarmgrad.protocol.types.statements import Charge


def weigh(health: Health, scope: Scope, claim: Claim, then: Callable[[Finding | None], None]) -> None:
    """Work is found wrong only if two computations agree on that.

    There is no finding if they do not, or if I no longer hold the parameters.
    """

    def confirmed(result: Finding | Unsteady | None) -> None:
        if isinstance(result, Unsteady):
            health.on_unsteady(result.reason)
            result = None
        then(result if result is Finding.INNOCENT or health.can_judge else None)

    def checked(result: Finding | Unsteady) -> None:
        if result is Finding.INNOCENT or claim.accusation.charge is not Charge.GRADIENT:
            return confirmed(result)
        spec, given = gradients.disputed(claim.accusation)
        if isinstance(claim.expected, Answer) and given.root != claim.expected.root == claim.accusation.root:
            return confirmed(result)  # A fault of mine would not have given the root that the accuser names.
        return scope.run(Confirm(spec, claim), confirmed)

    scope.run(Check(claim), checked)
