"""From an accusation's exhibits to a finding, for an auditor and a juror alike."""

from collections.abc import Callable

from swarmgrad.crypto.hashing import Blob
from swarmgrad.numeric.codec import Floats
from swarmgrad.protocol.context import Scope
from swarmgrad.protocol.jobs import Measure, Wobble
from swarmgrad.protocol.rules import gradients
from swarmgrad.protocol.rules.evidence import finding_for
from swarmgrad.protocol.rules.view import View
from swarmgrad.protocol.types.blocks import Finding
from swarmgrad.protocol.types.statements import Accusation, Input, read_as

WOBBLE_MARGIN = 1.5


def weigh(
    scope: Scope,
    view: View,
    accusation: Accusation,
    blobs: list[Blob],
    gradient: Floats | None,
    then: Callable[[Finding], None],
    margin: float = 1,
) -> None:
    """The gap must be `margin` times a threshold. There is no finding if I no longer hold the parameters."""
    calibration, signed = view.run.calibration, accusation.statement

    def measured(gap: float) -> None:
        finding = finding_for(gap / margin, calibration)
        if finding is not Finding.SLOPPY or not calibration.kinked or gradient is None:
            return then(finding)
        excuse = (gap / margin - calibration.suspend_gap) / WOBBLE_MARGIN

        def wobbled(wobble: float | None) -> None:
            if wobble is not None:
                then(Finding.INNOCENT if wobble >= excuse else Finding.SLOPPY)

        spec = gradients.signed(view, signed)
        return scope.run(Wobble(spec, read_as(signed, Input), gradient, excuse), wobbled)

    scope.run(Measure(view, accusation, blobs, gradient), measured)
