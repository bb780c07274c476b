"""Refuses a script whose examples depend on the order in which it finds its files.

Peers list a folder by name, and the script's owner gets the order of a disk. Classes that are numbered in
that order would have other numbers in the export than in the owner's code that loads it.
"""

import time
from collections import Counter
from collections.abc import Callable
from contextlib import chdir, suppress
from pathlib import Path

from swarmgrad.errors import UserError
from swarmgrad.tasks.base import Task
from swarmgrad.tasks.custom.listings import trial

SAMPLE = 256
"""If so many rows are the same in both orders, the script sorts what it lists."""
SECONDS = 30.0
"""For reading all rows in one order."""


def build_in_any_order(build: Callable[[], Task]) -> Task:
    """The task, unless it has other rows when the folders of its data are listed backwards."""
    start = Path.cwd()  # The script may move into its folder.
    with trial(backwards=False) as first:
        task = build()
    if not first.has_listed:
        return task
    sample, rows = list(task.row_digests(SAMPLE)), None
    with chdir(start), trial(backwards=True), suppress(Exception):
        if list((other := build()).row_digests(SAMPLE)) == sample:
            return task
        rows = _rows(other)
    if rows and rows == _rows(task):
        return task
    raise UserError(
        "the script's examples or their classes may change with the order in which a folder is listed, which "
        "differs between disks: put sorted() around each os.listdir, glob, iterdir or os.walk"
    )


def _rows(task: Task) -> Counter[str] | None:
    """None if they are too many."""
    end, found = time.monotonic() + SECONDS, Counter[str]()
    for digest in task.row_digests():
        found[digest] += 1
        if time.monotonic() > end:
            return None
    return found
