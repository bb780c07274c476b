# A break that began while `amend` ran ended the organizer's peer

**Found by** an independent test of the operator's tools (J14), on 00a47b9d.

**How it showed.** The peer exited with "another command is changing" its folder, and `resume` brought nothing back. A restart beside `amend` failed likewise.

**Cause.** Each start locks the folder to see whether it needs migrating. `amend` held that lock from its start to its end.

**Fix.** `amend` needs to keep out only another `amend`, so it locks `shards/`. Its motion names the run, and so cannot reach a successor that is founded meanwhile.

**Cost.** None.

**Test.** `test_the_organizers_peer_takes_a_break_beside_the_command` in `tests/cli/test_amend.py`.
