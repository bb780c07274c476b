"""Every build's hashes are the library's, and its checksum misses no flipped bit."""

import numpy as np
import pytest
from blake3 import blake3

from swarmgrad.crypto import merkle
from swarmgrad.numeric import _kernels, trees
from swarmgrad.numeric.codec import Codec
from swarmgrad.numeric.model import Hasher, checksum_of
from swarmgrad.numeric.pieces import Shape
from swarmgrad.numeric.specs import Precision


@pytest.fixture(params=_kernels.builds(), autouse=True)
def build(request):
    _kernels.use_build(request.param)
    yield
    _kernels.use_build(_kernels.builds()[-1])


@pytest.mark.parametrize("bits", [2, 4, 7])
def test_leaves_are_the_librarys_digests_of_the_pieces(bits):
    for turns in *range(1, 34), 255, 256, 257, 1000:
        shape = Shape(turns * 37 * 128, 2, 37, 128)
        codec = Codec(shape.floats, 2, Precision(bits, bits), cut=lambda *_, shape=shape: shape)
        inputs = [blake3(bytes(column)).digest(codec.size("input")) for column in range(2)]
        expected = b""
        for column, data in enumerate(inputs):
            blocks = np.frombuffer(data[8:], np.uint8).reshape(turns, shape.widest, -1)
            for piece in range(len(shape.span(column))):
                expected += blake3(blocks[:, piece].tobytes(), key=merkle.hash_leaf(data[:8])).digest()
        assert codec.leaves(0, inputs) == expected


def test_every_range_of_leaves_opens_under_the_plain_trees_top():
    for count in 1, 2, 3, 8, 11, 37:
        leaves = [blake3(bytes(number)).digest() for number in range(count)]
        spans = [range(start, stop + 1) for start in range(count) for stop in range(start, count)]
        top, paths = trees.top_and_paths(b"".join(leaves), spans)
        assert top == merkle.Tree(leaves).top
        for span, path in zip(spans, paths, strict=True):
            some = b"".join(leaves[span.start : span.stop])
            assert trees.top_of(some, span.start, count, path) == top
            for wrong in {path + b"0", path + top, path[1:], path[32:]} - {path}:
                assert trees.top_of(some, span.start, count, wrong) is None


def test_the_checksum_is_that_of_its_pieces_and_sees_flips_and_swaps():
    values = np.random.default_rng(0).standard_normal(140_003, np.float32)
    hasher, words = Hasher.of(values), values.view(np.uint32)
    assert (hasher.checksum, hasher.state_hash) == (checksum_of(values), blake3(values.tobytes()).digest())
    for place in 0, 70_001, -1:
        for bit in range(32):
            words[place] ^= 1 << bit
            assert checksum_of(values) != hasher.checksum
            words[place] ^= 1 << bit
    words[[5, 1029]] = words[[1029, 5]]
    assert checksum_of(values) != hasher.checksum
