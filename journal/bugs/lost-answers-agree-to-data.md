# A member that lost its answers trained on data that it had never agreed to

**Found by** an independent test of [the consent to new data](organizer-swaps-the-data.md), on real peers.

**How it showed.** A member sat out under new data. Once `answers.json` was deleted, it trained within 15 s. So did one that came back with only its key. Also, the organizer's peer asked it to accept its own data.

**Cause.** A folder without that file passed for a newcomer's, or one of the last release, and so took the present data as agreed.

**Fix.** An empty file, `joined`, is written with the answers, and when a key without a folder joins. Beside it, missing answers count as damaged. Neither the organizer nor a watcher is asked for new data.

**Cost.** In a run whose data has changed, such a member sits out until `amend --accept`, even if it had agreed before.

**Tests.** `test_nobody_trains_on_new_data_without_having_agreed_to_it` in `tests/cli/test_amend.py`. Without the fix, its lost folder does not always train: that depends on the block at which the peer first looks for itself.
