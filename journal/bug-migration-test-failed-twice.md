# A test of migration failed twice, for no known reason

**Found by** the project's own runs (K5, and K60 for the fixture).

**How it showed.** The `synthetic` case failed in two simultaneous runs after a change to how its folders were unpacked.

**Cause.** It is not known. An independent test of the operator's tools ran it 30 times without a failure.

**Open.** The fixture now unpacks with `tar`, which also works on the Pythons before 3.11.4. The case has passed with it, beside other copies and on a busy machine.

**Test.** None yet.
