"""The run's order of batches. Each epoch is a shuffle of the whole data set, which anybody can work out."""

from functools import lru_cache

from swarmgrad.crypto.hashing import derive
from swarmgrad.protocol.types import bitmap
from swarmgrad.protocol.types.amendments import as_of
from swarmgrad.protocol.types.jobs import UpdateJob
from swarmgrad.protocol.types.run import BATCH_NUMBER_BYTES, Dataset, Remainder, Run

FEISTEL_ROUNDS = 6
MADE_UP = 1 << 8 * BATCH_NUMBER_BYTES - 1
LISTED_BYTES = 4

_shards_in = lru_cache(maxsize=2)(bitmap.unpack)


def seeds(run: Run, job: UpdateJob) -> list[bytes]:
    """What the task is given for each of a job's batches. `run` must have the job's amendments, or more."""
    run = as_of(run, job.edition)
    return [seed_at(run, position) for position in job.batches]


def seed_at(run: Run, position: int) -> bytes:
    """It draws all that is random in the task, and its end is the batch's number."""
    seed = derive("batch", run.seed, run.epochs_since, position)
    return seed[:-BATCH_NUMBER_BYTES] + batch_at(run, position).to_bytes(BATCH_NUMBER_BYTES)


def batch_at(run: Run, position: int) -> int:
    """The number of the batch at this position of the order.

    A task without a data set makes up its batches. They get numbers that no batch of a data set has.
    """
    if (dataset := run.task.dataset) is None:
        return MADE_UP | position
    rest, count = remainder_of(run), dataset.batches
    if rest and rest.end - (size := size_of(rest, dataset)) <= position < rest.end:
        place = position - rest.end + size
        return _batch_of(rest, dataset, place if run.task.reads_in_order else shuffled(place, size, run.seed))
    return position % count if run.task.reads_in_order else shuffled(position, count, run.seed)


def remainder_of(run: Run) -> Remainder | None:
    """What a run of an earlier format has left of its last epoch. New data ends that."""
    rest = run.origin.place.remainder if run.origin else None
    return rest if rest and all(run.task.has_batches_of(each.task) for each in run.versions) else None


def size_of(rest: Remainder, dataset: Dataset) -> int:
    shards = _shards_in(rest.shards)
    beyond_the_end = max(0, (shards[-1] + 1 << dataset.shard_level) - dataset.batches) if shards else 0
    return len(rest.batches) // LISTED_BYTES + (len(shards) << dataset.shard_level) - beyond_the_end


def _batch_of(rest: Remainder, dataset: Dataset, place: int) -> int:
    """The listed batches come first, and then the shards. Only the last shard can be short."""
    if place < (listed := len(rest.batches) // LISTED_BYTES):
        return (
            int.from_bytes(rest.batches[place * LISTED_BYTES : (place + 1) * LISTED_BYTES]) % dataset.batches
        )
    turn, within = divmod(place - listed, 1 << dataset.shard_level)
    return (_shards_in(rest.shards)[turn] << dataset.shard_level | within) % dataset.batches


def shuffled(position: int, batches: int, seed: int) -> int:
    """The number at this position, if each epoch shuffles so many batches anew.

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
