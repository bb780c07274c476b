# A newcomer logs an internal error as it chooses its links

**Found by** a recorded load, `load.py --counted --seconds 560 --seed 711`, whose `progress` allows no such error.

**How it showed.** Three newcomers to a run with data signed up while the organizer was down. Each logged one `mishandled` event with an `IndexError` in its first second, and then went on. The two for whom the key had room were admitted.

**Cause.** `Links.update` looks up the address of each peer that it wants, and one of those was not yet on the roll of the newcomer's empty ledger. The loader had asked for the update. It probably named a member that had served it, but that was not confirmed.

**Open.** The error is contained, and that update of the links is skipped. Leaving out peers that the roll lacks should mend it. That is not built, and there is no expected failure.
