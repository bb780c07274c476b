"""Going back from a successor that has taken no step, since only the earlier run has any later steps."""

from contextlib import suppress

from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.setup.capacity import with_disk_limit
from swarmgrad.node.succession.checks import check_untrained, held_ancestors
from swarmgrad.node.succession.swap import install
from swarmgrad.protocol.types.run import FORMAT, format_of


def undo(home: Home) -> None:
    """The successor is kept under `earlier/`, with this peer's votes. The caller holds the folder's locks."""
    if (old := next(iter(held_ancestors(home)), None)) is None:
        raise UserError(f"{home.path} holds no earlier run to go back to")
    if format_of(bytes(old.run_blob().data)) != FORMAT:
        raise UserError("a migration cannot be undone: add --follow to `swarmgrad migrate` for a later step")
    check_untrained(home)
    if (settings := home.settings()).data_bytes is not None:
        # The disk was shared out for the successor's data. If it is too small, the peer will say so.
        with suppress(UserError):
            home.save_settings(
                with_disk_limit(settings, old.run(), settings.disk_bytes + settings.data_bytes)
            )
    install(home, old)
