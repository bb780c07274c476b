# `verify` held an earlier run to steps that its peer had never saved

**Found by** an independent test of successors.

**How it showed.** A relay whose disk was full [went on from memory](lone-relay-with-full-disk.md), was killed, and founded a successor. `verify` then said that the earlier ledger ended at step 20, but that the peer had reached step 50.

**Cause.** The log marks such steps as `unsaved`. The check of the present run left them out, but [that of earlier runs](verify-passes-a-cut-earlier-ledger.md) did not.

**Fix.** It leaves them out too. `init --from` still counts them, since other members have saved them, and so asks for `--at-step`.

**Cost.** If such steps reached the disk later, and no saved one followed, the log does not show their loss. The height that the folder notes as it leaves the run does.

**Test.** `test_a_relay_that_is_killed_with_steps_in_memory_leaves_a_sound_folder` in tests/cli/test_giving_way.py. It also cuts the earlier ledger, and expects `verify` to name the last saved step.
