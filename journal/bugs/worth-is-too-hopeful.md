# `init` can overstate a swarm's worth twofold

In [a race](../worth.md) on a processor without VNNI, 16 peers were worth 0.92 machines. `init` would have printed about 1.9, and so would not have said that one machine is quicker.

**Open.** It takes plain PyTorch's speed as a fixed share of the exact one's, where it should time both. Its model of rounds was also fitted on shorter runs.
`test_the_worth_is_within_30_percent_of_a_real_race` is a strict expected failure.
