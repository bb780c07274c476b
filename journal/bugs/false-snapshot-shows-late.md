# A false snapshot showed only after 128 MiB (part of Z45)

**Found by** the project's own records, in [snapshots.md](../snapshots.md).

**How it showed.** A liar that was asked first could have a returning member of a roll of four download and hold 128 MiB of junk.

**Cause.** A block names only the hash of the whole state, so nothing can be checked before the last piece. Checking the certificates first would not help, since a liar can offer a true block with false pieces.

**Fix.** A first search takes no offer over 4 MiB or 10 kB for each known member, which is twice the most that a state takes. Each search that fails doubles the limit. So a liar gets to 128 MiB only in a huge roll, or after five searches in which nobody else has had a state to give.

**Cost.** If the roll has grown a great deal since a peer last knew it, the true state waits for up to five more searches.

**Test.** The two tests in `tests/faults/test_snapshots.py` whose names have `far_larger_than_the_roll`.
