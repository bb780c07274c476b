# New data during a blow-up made a diverged run a success

**Found by** an independent test under recorded load.

**How it showed.** Bad data took the loss from 0.026 to 60, and the organizer tried other data that was no better. The run went on to its end at 64 times its first loss, both peers exited with 0, and `export` wrote the ruined model.

**Cause.** `amend` measured the new data's first loss on the latest model, and every test of divergence goes by the highest first loss. The good step was lost as in [new-data-prunes-good-steps.md](new-data-prunes-good-steps.md).

**Fix.** `amend` also measures the model of its peer's lowest loss, or else the oldest that it holds, and takes the lower loss. Always using the untrained model would be wrong: a sound model may do far worse than that on other data.

**Cost.** One replay and one evaluation more for an amendment of the data, and a second model in memory meanwhile. A first loss that is already in a ledger stays as it is, and members do not measure it again.

**Test.** `tests/cli/test_amend_in_a_spike.py`.
