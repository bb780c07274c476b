"""A gradient has one root on every grid, and only its own bytes open under it."""

import numpy as np
import pytest
from msgspec.structs import replace

from swarmgrad.crypto.hashing import Blob
from swarmgrad.lab.attacks import Attack
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.specs import Precision
from swarmgrad.protocol.jobs import Contribution
from swarmgrad.protocol.rules.training.gradients import GradientSpec
from swarmgrad.protocol.rules.training.roots import opens

SPEC = GradientSpec(3, 7, bytes(32), 8, bytes(16))


def packed(floats, columns, bits=4):
    codec = Codec(floats, columns, Precision(bits, bits, bits))
    inputs = codec.encode(np.random.default_rng(0).standard_normal(floats, np.float32), SPEC.rounding_key)
    return codec, inputs, Contribution.of(codec, SPEC, inputs)


@pytest.mark.parametrize("bits", [2, 4, 8])
@pytest.mark.parametrize("floats", [1, 31, 300, 4097, 100_003])
def test_every_grid_has_the_same_root_and_values(floats, bits):
    first, inputs, made = packed(floats, 3, bits)
    for columns in 1, 2, 7, 33, 133, 400:
        codec, others, other = packed(floats, columns, bits)
        assert other.root == made.root and codec.recut(first, inputs) == others
        assert np.array_equal(codec.aggregate(others, 1e9), first.aggregate(inputs, 1e9))
        assert all(opens(codec, 3, other.statement(1, c), data) for c, data in enumerate(others))


def test_any_changed_byte_fails_to_open_unless_no_kernel_reads_it():
    codec, inputs, made = packed(4097, 7)
    unread = 0
    for column, data in enumerate(inputs):
        true = codec.tile(column, [data], 1e9, b"")
        for place in range(len(data)):
            changed = data[:place] + bytes([data[place] ^ 0x55]) + data[place + 1 :]
            if opens(codec, 3, made.statement(1, column), changed):
                assert codec.tile(column, [changed], 1e9, b"") == true
                unread += 1
    assert unread == 2 * 68


def test_an_input_opens_only_in_its_own_place():
    codec, inputs, made = packed(4096, 8)
    given = made.statement(1, 2)
    changes = {"step": 8, "effort": 4, "state_hash": b"1" * 32, "draw": b"1" * 16, "column": 3}
    paths = b"", given.path[:-1], given.path + b"\0", given.path[::-1]
    for name, value in [*changes.items(), *(("path", path) for path in paths)]:
        assert not opens(codec, 3, replace(given, **{name: value}), inputs[2])
    assert opens(codec, 3, given, inputs[2]) and not opens(codec, 4, given, inputs[2])


@pytest.mark.parametrize("columns", [2, 3, 5, 15, 22, 33, 37])
def test_padding_costs_little(columns):
    whole, cut = (Codec(10**7, count, Precision()).size("input") * count for count in (1, columns))
    assert cut < 1.05 * whole


class Smuggle(Attack):
    """Signs its true root over other bytes."""

    def result(self, job, result):
        if not isinstance(result, Contribution):
            return result
        lie = job.view.codec().encode(np.ones(300, np.float32), result.spec.rounding_key)
        return Contribution(result.spec, list(map(Blob.of, lie)), 0, result.root, result.paths)


def test_bytes_that_do_not_open_never_count():
    swarm = WatchedSwarm(10, hostile=[9], attack=f"{__name__}:Smuggle")
    swarm.advance(4)
    shares = [block.work.share_of(9) for block in swarm.checker.blocks if block.work]
    assert len(shares) >= 4 and not any(shares)
