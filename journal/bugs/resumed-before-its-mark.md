# A peer logged that it had resumed before it had kept its owner's word

**Found by** a chance failure of `test_after_a_reboot_the_only_voter_needs_its_owners_word_once` on a busy machine.

**How it showed.** A peer that was killed just after that line asked for `--moved` again.

**Cause.** The log heard of a milestone before the host, which writes the mark.

**Fix.** The host hears first.

**Cost.** None.

**Test.** `test_its_owners_word_is_kept_before_the_log_says_that_it_has_resumed`.
