"""Which errors end a peer, and which end only the piece of work that they arise in.

Every peer gets the same messages and tries the same cases, so one that ended a peer would end the swarm.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

from swarmgrad.errors import DiskError, UserError, describe
from swarmgrad.protocol.core_jobs import Job


class Damaged(Exception):
    """This peer's own ledger or model cannot be relied on. `Invalid` is for what others send."""


OWN_TROUBLE = Damaged, UserError, DiskError
"""These are about this peer's state, task or disk, and are never passed over."""


@dataclass(frozen=True)
class Failed:
    """The result of a job on others' bytes that raised an error. It says nothing about their author."""

    error: Exception


@contextmanager
def own_state() -> Iterator[None]:
    """For work on this peer's ledger or model, which cannot be left half done."""
    try:
        yield
    except OWN_TROUBLE:
        raise
    except Exception as error:
        raise Damaged(f"this peer's own state is unsound ({describe(error)}): start it again") from error


def result_of(job: Job[Any], perform: Callable[[Job[Any]], Any]) -> Any:
    """For a host to run a job with."""
    try:
        return perform(job)
    except Exception as error:
        if not job.foreign or isinstance(error, OWN_TROUBLE):
            raise
        return Failed(error)
