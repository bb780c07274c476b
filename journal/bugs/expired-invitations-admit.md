# Expired invitations admitted members, who voted at once (S13)

**Found by** an independent test of admission.

**How it showed.** Three of 20 invitations were used after `expiry_days`. Their holders were a quorum of the four voters.

**Cause.** Expiry set the count of unused invitations to zero, and admission never asked about it. By reading, the three could also have joined at once, and got their votes when the other 17 expired.

**Fix.** From revision 2 on the state has the last number that has expired, for the run and for each earlier one, and a successor inherits them. Invitations do not expire while anybody waits for a vote. At revision 1 no honest peer proposes an expired invitation, and the next `invite` counts the expired ones again, since that ledger then forgets their age.

**Cost.** An invitation over `expiry_days` old may be refused, and its holder needs a new one. If too few of the invited come, only the organizer's withdrawal gets them their votes.

**Test.** `test_an_expired_invitation_stays_so_and_a_sign_up_key_does_not_expire` and the two after it in tests/protocol/test_invited.py. tests/protocol/test_society.py finds it by itself at revision 1.
