# Peers ignored honest members for good (RV1, OU2, RV4)

Found by a review of the protocol, and by a test of the code against its libraries. Two liars with opposite BLS keys made leaders ignore honest collectors. One flipped bit made a pair fall from 184 steps in 15 s to 2.

**Cause.** Opposite signatures add up to the point at infinity, which is refused. The search for a bad part then blamed both halves, although each was valid. The list of forgers was never cleared, and nothing logged it. The simulator's stand-in for BLS accepted that sum, so no test could show it.

**Fix.** Only a part that fails by itself is blamed, and the log says so. Its author is ignored for half a second, which doubles with each further forgery up to 32 s. For two more minutes its signatures are checked one by one, which costs a pairing each. The stand-in refuses what BLS refuses.

Clearing the list with each try was the first idea. But two voters that have listed each other make no block, and so never reach another try.

**Test.** `tests/protocol/test_blame.py`. Opposite keys are tested there with the real library, and are no built-in attack, since an attack cannot choose its key.
