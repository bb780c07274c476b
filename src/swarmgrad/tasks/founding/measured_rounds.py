"""Which tasks may begin to train in rounds. journal/rounds-where-measured.md has the measurements."""

from collections.abc import Mapping

from swarmgrad.errors import UserError
from swarmgrad.tasks.custom.custom import code_digest, import_factory, is_script
from swarmgrad.tasks.registry import BUILT_IN, LOCAL_STEPS


def require_measured_rounds(name: str, options: Mapping[str, object]) -> None:
    """Refuse rounds for a script or a custom task. A run that already has rounds need not ask.

    A classifier with many rare classes ends far worse in rounds than in single steps. Its first rounds look
    like any other task's, so no trial at founding could find that out.
    """
    if options.get(LOCAL_STEPS, 1) == 1 or name in BUILT_IN:
        return
    if is_script(name) or not import_factory(name, code_digest(name)).tests_protocol:
        raise UserError(
            f"{LOCAL_STEPS} is only for the built-in tasks, since other models can learn far worse in "
            "rounds: remove it, and use larger batches if the links are slow"
        )
