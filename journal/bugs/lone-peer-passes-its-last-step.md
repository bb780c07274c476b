# A lone peer commits steps beyond `join --steps`

**Found by** two full runs of the CI in a row.

**How it showed.** After `join --steps 14`, a peer that trained alone had saved step 15. A test that expected "gives up steps 11 to 14" failed. Two more in its file relied on an exact stop.

**Cause.** The option promises to "leave once step K is committed", but the peer looked at its step only every 50 ms, and a small model's step is shorter than that.

**Fix.** The only voter, if it has no link, takes no further block from the moment at which it applies step K. Among others a peer still trains until its seat is gone, since an idle seat could stall them.
No test expects an exact step of such a peer.

One of the three tests had a second race: it expected the loss of step 15 in the log, and a peer that leaves early does not wait for a measurement. Its run now ends at step 15, where the peer does wait. Its assertions are the same.

A step too many was seen once more after this fix, and never explained. Since then, 440 starts with `--steps` on a busy machine have all stopped exactly.

**Cost.** None known. The protocol and the simulator are untouched.

**Test.** `test_a_lone_peer_commits_no_step_beyond_the_one_that_its_owner_names` in `tests/cli/test_successor_starts.py`. Its peer looks only every 2 s, so it does not need luck to fail without the fix.
