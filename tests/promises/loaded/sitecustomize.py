"""The load's peers prune within a minute, and freeze in the middle of it when the file `TRAP` appears.

The file `PACE` says how many times slower their machines are at long jobs.
"""

import os
import random
import signal
import sys
import threading
import time
from pathlib import Path

from swarmgrad.node.compute import horizon, upkeep, workers

upkeep.HISTORY_STEPS, horizon.RECENT_BLOCKS = 64, 64
_tidy, _trap = upkeep.Keeper.tidy, os.environ.get("TRAP", "")
_CHANGES = {"unlink", "remove", "replace", "rename", "execute", "commit", "fsync"}


def _spring(frame, event, called):
    if event == "c_return" and called.__name__ in _CHANGES and random.random() < 0.15:
        sys.setprofile(None)
        os.unlink(_trap)
        signal.pthread_kill(threading.get_ident(), signal.SIGSTOP)


def _trapped(*given, **named):
    sys.setprofile(_spring if os.path.exists(_trap) else None)
    try:
        return _tidy(*given, **named)
    finally:
        sys.setprofile(None)


def _slowed(*given, perform=workers.result_of):
    began, result = time.monotonic(), perform(*given)
    if (took := time.monotonic() - began) >= 0.1 and "PACE" in os.environ:
        # The wait ends once the pace is back, since `took` may include a freeze of many seconds.
        while time.monotonic() - began < took * float(Path(os.environ["PACE"]).read_text() or 1):
            time.sleep(0.1)
    return result


upkeep.Keeper.tidy, workers.result_of = _trapped, _slowed
