# A suspension runs out while nobody trains (RV8)

**Found by** an independent review of the protocol, by reading the rules.

**Cause.** A suspension lasts for a number of tries, and each block without crews counts as a try. So a first suspension ends after about six minutes in which blocks are made but nobody trains.

**Open.** Only tries with crews should count, which is a new rule. The strict expected failure is `test_a_suspension_does_not_run_out_while_nobody_trains` in tests/protocol/test_rule_gaps.py.
