# `amend` refused the file that had founded a migrated run

**Cause.** Today's text and `hf` tasks fill in options that earlier releases did not have, such as `products`. `amend` took those for a change, and told the organizer to put back a key that the file had never held.

**Fix.** An option that neither the run nor the file has is left out of the comparison.

**Test.** `test_an_amendment_needs_no_option_that_is_newer_than_the_run` in `tests/migration/test_command.py`.
