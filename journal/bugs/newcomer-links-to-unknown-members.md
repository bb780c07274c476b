# A newcomer logged an internal error as it chose its links

**Found by** a recorded load, `load.py --counted --seconds 560 --seed 711`, whose `progress` allows no such error.

**How it showed.** Three newcomers to a run with data signed up while the organizer was down. Each logged one `mishandled` event with an `IndexError` in its first second, and then went on. The two for whom the key had room were admitted.

**Cause.** A peer that the newcomer's ledger does not list yet is a guest to it, and guests have negative numbers. The loader wanted to keep its links to those who had given it data, guests included. `Links.update` then used such a number as an index into the roll. With a short roll that raised the error, and with a long one it named the wrong member.

**Fix.** The loader asks only for links to members. A newcomer keeps the links to its invitation's contacts anyway.

**Test.** `test_a_newcomer_gets_data_from_members_that_its_ledger_does_not_list_yet` raises the same error without the fix.
