"""The drill's attacker, with allies, and able to start again: liar.py ATTACK HOME ORGANIZER ALLY..."""

import os
import sys
from pathlib import Path

from swarmgrad.hash_seed import restart_with_hash_seed
from swarmgrad.lab import drill
from swarmgrad.lab.attacks import parts_for
from swarmgrad.node.home import Home
from swarmgrad.node.net import addresses

if __name__ == "__main__":
    restart_with_hash_seed()
    attack, folder, organizer, *allies = sys.argv[1:]
    if not (home := Home(Path(folder))).path.exists():
        drill.enlist(Home(Path(organizer)), home)
    parts = parts_for(attack, first_step=0, settings={}, allies=tuple(map(int, allies)))
    addresses.runner(addresses.run_network(home.settings(), home.run())).run(drill.attack(home, parts))
    os._exit(0)
