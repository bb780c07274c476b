"""SQLite reports some kinds of lack of room as errors of the disk."""

import subprocess
import sys

from swarmgrad.node.storage.store import Store

OPEN = """
import resource, sys
from pathlib import Path
from swarmgrad.errors import DiskError
from swarmgrad.node.storage.store import Store
resource.setrlimit(resource.RLIMIT_FSIZE, (16384, 16384))
try:
    Store(Path(sys.argv[1]))
except DiskError as error:
    print(error.remedy)
"""


def test_a_start_without_room_for_the_logs_index_asks_for_room(tmp_path):
    Store(tmp_path).close()
    assert subprocess.check_output([sys.executable, "-c", OPEN, tmp_path], text=True) == "free some space\n"
