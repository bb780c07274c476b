"""The run's order of batches. Each epoch is a shuffle of the whole data set, which anybody can work out."""

from swarmgrad.crypto.hashing import derive

FEISTEL_ROUNDS = 6


def batch_at(position: int, batches: int, seed: int) -> int:
    """The number, within a data set of so many batches, of the batch at this position of the order.

    A Feistel network shuffles the numbers of some even number of bits, so no list has to be kept. It is
    applied again until the number lies within the data set.
    """
    epoch, number = divmod(position, batches)
    half_bits = max(1, ((batches - 1).bit_length() + 1) // 2)
    mask = (1 << half_bits) - 1
    while True:
        left, right = number >> half_bits, number & mask
        for turn in range(FEISTEL_ROUNDS):
            mixed = int.from_bytes(derive("order of batches", seed, epoch, turn, right)[:4])
            left, right = right, (left + mixed) & mask
        if (number := left << half_bits | right) < batches:
            return number
