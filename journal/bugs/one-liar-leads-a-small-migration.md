# Under seven members, one liar can lead a migration to another model

**Found by** an independent test, on folders of format 5 with stand-ins for the members' answers.

**How it showed.** One of six members named a successor that starts at step 37, where the run had stopped at 36, with an invented checkpoint. A seated member's `join` followed it unasked, and said only that it could not check the step. With seven members it did not.
If the liar names another model at step 36 itself, `join` refuses it but stops, where it could have founded its own successor.

**Cause.** `join` follows more members than can be hostile, and 15% of six is none. A later start wins, and a step that a folder never saw [cannot be checked](followers-trust-a-migration.md).
One of six is beyond the threat model, but could not certify a step of the run itself. The roll is the one in the folder, which may have grown since.

**Open.** Asking for two members would strand swarms in which one alone has the last step, or can be dialled. The successor should come with the old ledger's certificates, or else the owner should be asked.
Until then, run `swarmgrad migrate --follow` with a trusted member's `run.bin`, and read what `join` says: it still goes over to a later successor while its own has no block.

**Test.** `test_one_of_six_cannot_lead_another_to_an_invented_step` in `tests/migration/test_automatic.py` is a strict expected failure.
