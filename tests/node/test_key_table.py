"""Anybody may join an open run, with keys chosen for their hashes."""

import time
from itertools import count
from timeit import repeat

from swarmgrad.node.net.key_table import KeyTable

SLOTS = 1 << 14


def keys_in_the_way_of(victim):
    """One for each slot that CPython's search for it tries, until the table would grow."""
    at_slot, candidates = {}, (number.to_bytes(32) for number in count())
    while len(at_slot) < SLOTS:
        at_slot.setdefault(hash(key := next(candidates)) % SLOTS, key)
    rest, chosen = hash(victim) % (1 << 64), {}
    slot = rest % SLOTS
    while len(chosen) < SLOTS * 3 // 5:
        chosen[at_slot[slot]], rest = 0, rest >> 5
        slot = (5 * slot + rest + 1) % SLOTS
    return chosen


def test_chosen_keys_slow_no_look_up():
    victim = b"v" * 32
    roll = keys_in_the_way_of(victim) | {victim: 1}

    def slowdown(table):
        table.update(roll)
        assert dict(table) == roll
        first, last = (
            min(repeat(lambda key=key: table[key], number=300, repeat=20, timer=time.thread_time))
            for key in (next(iter(roll)), victim)
        )
        return last / first

    assert slowdown(KeyTable()) < 10 < slowdown({})
