# A bookmark paired a block's digest with the next height

**Found by** a recorded load with faults, before any release had the bug.

**How it showed.** Among seven members, a watcher lost the end of its ledger to a damaged log. It fetched three blocks again, and then exited with "a peer shows another ledger than the one that this peer was invited to". So did its next 37 starts. There was only one ledger. Its bookmark named block 102 with the digest of block 101.

**Cause.** When the syncing code was put behind interfaces, the job that saves commits began to carry views in place of states. A state's `height` is that of its last block, and a view's is that of the next. One reader still took them for states. The type checker missed it, because `isinstance` narrows a generic job to one of `Any`.

The tests missed it too. The simulator has no bookmarks, and the test of a real peer that comes back by its bookmark has two members, so that bookmark names no block.

**Fix.** That reader takes the view's state, in a method whose argument has the job's full type. The same load then kept every promise.

**Test.** `test_a_bookmark_names_the_block_that_published_a_checkpoint` in `tests/cli/test_joining_late.py`.
