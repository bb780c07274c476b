"""Telling a peer's own folder from a copy of it, such as a restored backup.

Other voters tell an old copy what it has missed. The only voter has nobody to ask, and would begin a second
ledger. A copy of a file cannot keep the time of its last change, so the folder notes that of its key.
"""

from contextlib import suppress

from swarmgrad.node.home import Home
from swarmgrad.node.storage.files import write_durably

FILE = "original"
WAITING = (
    "This folder is a copy, and its peer was the only voter, so the run may have gone on since. It waits for "
    "a member who has later steps. If no other copy has run since this one was made, join with --moved."
)


def _mark(home: Home) -> bytes:
    return b"%d\n" % home.key_file.stat().st_ctime_ns


def is_copy(home: Home) -> bool:
    try:
        return (home.path / FILE).read_bytes() != _mark(home)
    except FileNotFoundError:
        return False


def claim(home: Home) -> None:
    """Call once the folder is known not to be behind."""
    if is_copy(home) or not (home.path / FILE).exists():
        with suppress(OSError):
            write_durably(home.path / FILE, _mark(home))
