"""The order and the pace in which waiting links get their turns."""

import time
from functools import partial

from swarmgrad.node.net.turnstile import Turnstile

from .loopback import on_uvloop, until


@on_uvloop
async def test_turns_go_in_order_of_arrival_and_no_faster_than_the_share():
    turnstile, served = Turnstile(0.5), []

    def take_turn(number):
        assert turnstile.admits()
        turnstile.charge(0.1)
        served.append(number)

    started = time.monotonic()
    for number in range(10):
        turnstile.wait(partial(take_turn, number))
    assert not turnstile.admits()
    await until(lambda: len(served) == 10)
    assert served == list(range(10))
    assert time.monotonic() - started > 9 * 0.1 / 0.5 - 1.01


@on_uvloop
async def test_a_link_with_cheap_records_goes_ahead_of_those_with_costly_ones():
    turnstile, served = Turnstile(1), []
    for name, cost_s in ("costly", 1), ("costly", 1), ("cheap", 0):
        turnstile.wait(partial(served.append, name), cost_s)
    await until(lambda: len(served) == 3)
    assert served[0] == "cheap"
