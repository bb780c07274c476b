# A hostile leader could pick its successors

**Found by** a second reader of [the seeds](../review-of-the-quick-rules.md), before any release.

**How it showed.** Any enough signers of a crew make a seed, so a crew of 21 that needs 16 has over 20,000. A leader picked one, and entered every other share by itself, so that no fuller tally was news.
Among 100 members it found a seed after which its allies made all four blocks of a closing. They could then have chosen that step's updates, and given honest members misses. No false result could count.

**Cause.** A ring pays for the choice among seeds with larger crews. The order of leaders took the same seed and paid nothing.

**Fix.** The order takes a seed only if its price is at most 2^4. Only the whole certificates of the first two crews are so cheap, so attackers have three choices, with the old seed.
Otherwise the order keeps its seed, as it always does in a small swarm. `tests/protocol/test_chosen_seeds.py` failed before that.
