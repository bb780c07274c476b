# One key forges a snapshot

In a roll of under seven nobody counts as faulty, so any one member's signature proved a base. In simulated swarms of 3, 4 and 6, a returning member believed a state in which the liar was the only voter. Before snapshots that took a quorum.
Now it takes three keys, or a quorum of voters to whom [handovers](../snapshots.md#small-rolls) lead.

Three more holes lay beside it.

- An invitation named the roll of the last base, which can be a checkpoint older than its block. A founder that was alone there could forge a later base, and so skip the block that `invite --renew` had named. An invitation now has both rolls.
- Nothing compared a state's height with its block's, so a forger could have had one of each side of the invitation's block.
- Offers were ranked by their step, which a forger chooses. With three keys of seven it beat an honest offer that five had signed. Known signers now come first.

Tests: `test_one_liar_among_a_few_friends_forges_no_base` and the two after it, `test_a_forger_with_just_enough_keys_loses_to_one_honest_offer`, and `test_trust.py`.
