# Commands gave out lines that did not do what they seemed to (NE12, NE13)

**Found by** independent tests of the network and of the clients.

**How it showed.** In an open run, `invite --watch` printed the line that admits members. `invite --renew` renewed an expired invitation. The example's sign-up page gave a code its first line for ever, although the key had been revoked and replaced.

**Cause.** None of them asked the ledger what the line would do.

**Fix.** `--watch` is refused in an open run. `invitations.refusal` puts a line to the ledger's own rule for applicants. `--renew` refuses an unused line that fails it, and the page replaces one, by `signup.has_lapsed`. A line of an earlier run has lapsed if the folder keeps that ledger, with all the members that its successor took over, and it shows no use. A used line is never replaced.

**Cost.** The page needs `--home` for that.

**Test.** The last two tests of tests/cli/test_sign_up.py, and `test_a_dead_invitation_is_not_renewed_and_a_members_own_is` in tests/cli/test_withdrawing.py.
