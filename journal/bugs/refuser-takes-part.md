# A member trained under an amendment that it had refused

**Found by** an independent test of the operator's tools (J16), on 00a47b9d.

**How it showed.** Its gradients were in 6 to 13 steps after the change, although it had refused long before.

**Cause.** The host looked once a second, only after the change, and the peer worked on while it left. Two more refusals were ignored for good: that of a shorter run, and any that a later refusal had overwritten.

**Fix.** The peer knows in advance which amendments lack its owner's consent, and holds back every gradient of a step under them, its own and those that it would check. It still votes until its seat is free, so that it takes no quorum away. The folder keeps all refusals until the next `--accept`.

**Cost.** Until the refuser has left, steps wait for it as for any silent member. To leave before the change was not chosen, since the amendment can still be withdrawn.

**Test.** `test_a_member_computes_nothing_under_an_amendment_that_it_has_refused` in `tests/cli/test_amend.py`, and `test_a_refusal_holds_for_a_shorter_run_too_and_outlasts_the_next_refusal`.
