"""Going back from a successor that has taken no step, since only the earlier run has any later steps."""

import shutil

from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.succession.checks import check_untrained
from swarmgrad.node.succession.swap import earlier, install
from swarmgrad.protocol.types.run import FORMAT, format_of


def undo(home: Home) -> None:
    """The caller holds the folder's locks."""
    origin, abandoned = home.run().origin, earlier(home, home.run_blob().digest)
    if origin is None or not (old := earlier(home, origin.run_id)).run_file.exists():
        raise UserError(f"{home.path} holds no earlier run to go back to")
    if format_of(bytes(old.run_blob().data)) != FORMAT:
        raise UserError("a migration cannot be undone: add --follow to `swarmgrad migrate` for a later step")
    check_untrained(home)
    install(home, old)
    shutil.rmtree(abandoned.path)
