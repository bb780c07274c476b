# `invite --revoke A B` succeeded and took back only B

**Found by** an independent test of the operator's tools.

**How it showed.** With the id of a watchers' line and then another line, the command exited with 0. A watcher then got the model with the first line. An invitation followed by a sign-up key did the same.

**Cause.** Several words are read as one wrapped line, and the reader skips whatever comes before its prefix. A repeated `--revoke` likewise kept only the last.

**Fix.** The command refuses words that name more than one id, line or key, and withdraws nothing.

An independent test of the fix found that a repeated `init --without` kept only the last too. It now takes all (`test_a_repeated_without_names_all_of_its_members`).

**Cost.** None.

**Test.** `test_two_things_to_withdraw_are_refused_since_one_would_stay` in `tests/cli/test_sign_up.py`.
