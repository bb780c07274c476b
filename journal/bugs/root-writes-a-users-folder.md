# Commands run as root left a service user's files to root

**Found by** reading, in an independent test of the operator's tools.

**How it would show.** After `sudo swarmgrad migrate` or `init --from`, the new ledger belongs to root, and the user's peer cannot write to it.

**Cause.** No command looked at whose folder it was changing.

**Fix.** The lock that such commands take refuses root if another user owns the key. Handing the files over afterwards was the other option. But root would then follow names that the user controls, and the proof that the folder is current is kept for each user.

**Test.** `test_root_leaves_another_users_folder_alone`.
