# Reading run format 4

Several fixes change the ledger's rules or the bits of a gradient, so they share run format 5. A migration founds a successor, as it did for format 3.

**What the reader must know.** To check a certificate it needs the voters of that height, and to go on with the data it needs the batches that were dealt. In format 4 both
follow from most of the ledger's state. Seats depend on probation, probation in a run of rounds on who trained, and that on the open cases and their juries. So
`node/formats/format4` applies those rules as they were, without their checks. It leaves out the radii, the rounding errors, the speeds, the owners, the leaders and the audits.

**What lost.**

- The cached state in the database is exact, but up to 31 blocks old, and differs between peers at one step.
- Checking a certificate only against the floor of seats needs no rules, but would pass one signature in a small swarm.
- A switch for the old rules in the running protocol would have kept every old bug's code alive.

**How it was checked.** The released code ran 345 of its own simulated tests of attacks, trials, rounds, leaving, the roll and lifetimes, with the reader following each
valid block beside it. Seats, bans, the roll, open cases, trainers, debts and hands were compared after each of over 38,000 blocks. They differed only in two tests that
patch the rules. `tests/migration/test_format4.py` keeps one such comparison, with the state that the release cached in a folder.

**The successor** keeps the founder's task, table of tensors and calibration, so it needs no second founding. Its first radius is the last step's. Only the two
reference gradients are computed again, since today's arithmetic may give other bytes. That needs one batch of the data, so a member that has dropped it follows another.
