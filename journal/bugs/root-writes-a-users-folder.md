# Commands run as root left a service user's files to root

**Found by** reading, in an independent test of the operator's tools.

**How it would show.** After `sudo swarmgrad migrate` or `init --from`, the new ledger belongs to root, and the user's peer cannot write to it.

**Cause.** No command looked at whose folder it was changing.

**Fix.** The lock that such commands take refuses root if another user owns the key. Handing the files over afterwards was the other option. But root would then follow names that the user controls, and the proof that the folder is current is kept for each user.

A second reading found that this would also refuse root in its own folder on a drive that gives root's files to another user, as NFS does by default. So root is refused only if a file that it makes there has another owner than the key. That was not tried on such a drive. The example service and the Containerfile run as users of their own, and `pause`, `resume` and `status` take no lock.

**Test.** `test_root_leaves_another_users_folder_alone`.
