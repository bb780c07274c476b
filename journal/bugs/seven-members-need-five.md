# A run of seven pauses with four members awake

**Found by** an independent test of volunteers' breaks.

**How it showed.** Three of seven members took a break, 25 s apart, and the run paused until a fifth was back. A run of six went on with three. The manual promised that about 35% were enough.

**Cause.** Seven members may include one liar. `quorums.tolerated` adds a sixth as many faulty machines and rounds up, so it allows for two faults. That takes seven seats, and five votes. The share comes near 35% only in large runs.

**Open.** [The limits](../../docs/limits.md#limits) now give the true numbers, but a seventh member still makes a run pause sooner. Rounding down would let three members go on. It would also leave no room for an old disk beside the liar, and would change the ledger's rules, so it has not been tried. `test_a_run_goes_on_after_three_members_have_gone_one_by_one` in `tests/faults/test_small_turnouts.py` is expected to fail with seven members.
