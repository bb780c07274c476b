# `amend` timed out beside a peer of the last release

**Found by** an independent test.

**How it showed.** After an upgrade, with the peer not yet restarted, no block took the amendment.

**Cause.** The file that hands a motion to the peer had got another layout.

**Fix.** It has the released layout again, and what was added lies in a second file.

**Cost.** The older peer does not check that the run is as it was when the motion was drafted. `amend` still does, before and after.

**Test.** tests/node/test_offering.py.
