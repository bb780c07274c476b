# What an interrupted founding left behind overwrote a shard, or stopped every amendment

Found by an independent test of the operator's tools. After `init --from` had met a full disk, a refused `amend` overwrote the only copy of a shard. After a SIGTERM, every `amend` failed with "Is a directory".

**Cause.** Every name in `shards/` was hard-linked into a draft, the leftover drafts included. So a draft's name became a second name of a shard, and the next write went through it.

**Fix.** Only shards are linked, a draft's name is removed before it is written, and a command that takes the folder deletes old drafts.

**Test.** `test_what_an_interrupted_founding_leaves_is_not_shared_and_no_draft_is_written_through` in `tests/cli/test_successor_chains.py`.
