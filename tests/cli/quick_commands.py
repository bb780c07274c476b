"""Forks a command for each line of its input, which saves the imports. Its peers prune and rotate early."""

import importlib
import json
import os
import sys
from pathlib import Path

from swarmgrad.cli import main
from swarmgrad.node import events, marks
from swarmgrad.node.compute import horizon, upkeep
from swarmgrad.node.storage.store import Store

if __name__ == "__main__":
    for name in "volunteer", "verify", "export", "init", "status":
        importlib.import_module(f"swarmgrad.cli.{name}")
    horizon.RECENT_BLOCKS, upkeep.HISTORY_STEPS, events.VOLUNTEERS_BYTES = 8, 16, 16 << 10
    Store.fold_log = lambda _: None  # As after a kill.
    marks._MEMORY, marks._SPARE_MEMORIES = Path(sys.argv[1]), ()
    for line in sys.stdin:
        log, *words = json.loads(line)
        if not (child := os.fork()):
            output = os.open(log, os.O_WRONLY)
            os.dup2(os.open(os.devnull, os.O_RDONLY), 0), os.dup2(output, 1), os.dup2(output, 2)
            os._exit(main.main(words))
        print(child, flush=True)
        print(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]), flush=True)
