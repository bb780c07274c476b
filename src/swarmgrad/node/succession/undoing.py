"""Going back from a successor that has taken no step, since only the earlier run has any later steps."""

from contextlib import closing

from swarmgrad.errors import Invalid, UserError
from swarmgrad.node.home import Home
from swarmgrad.node.inspect.offline import Reader
from swarmgrad.node.succession.checks import check_untrained, held_ancestors
from swarmgrad.node.succession.last_vote import check_given_up
from swarmgrad.node.succession.swap import exclusive, install, is_undoing
from swarmgrad.protocol.types.run import FORMAT, format_of


def undo(home: Home, at_step: int | None = None) -> None:
    """The successor is kept under `earlier/`, with this peer's votes. `at_step` gives up its steps."""
    resumed = is_undoing(home)
    with exclusive(home):
        if not resumed:
            with closing(Reader(old := _way_back(home), home.shards)) as reader:
                view = reader.despite_damage(reader.view)
            check_given_up(home, home, view, at_step)
            install(home, old)


def undo_target(home: Home) -> bytes | None:
    """The id of the run that an undo would lead to, if one is possible."""
    try:
        return _way_back(home).run_blob().digest
    except (Invalid, UserError):
        return None


def _way_back(home: Home) -> Home:
    if (old := next(iter(held_ancestors(home)), None)) is None:
        raise UserError(f"{home.path} holds no earlier run to go back to")
    if format_of(bytes(old.run_blob().data)) != FORMAT:
        raise UserError("a migration cannot be undone: add --follow to `swarmgrad migrate` for a later step")
    check_untrained(home)
    return old
