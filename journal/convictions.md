# The ladder of convictions

## The problem

At revision 1 a conviction suspended for 32 tries, then for 128, and then for good. Only a lie during a suspension banned. So [a liar that was proven wrong three times](bugs/careful-liar-is-never-banned.md) kept its vote and its access, while three faults in a year ended an honest machine's training. Both came from one wish, that honest code should never be banned, and a faulty machine [signs a liar's bytes](bugs/flaky-machine-signs.md).

## The rule

The third conviction that stands bans. What tells the faulty from the liar is that honest code stops before it. Each conviction lapses after 256 counted jobs. The terms are 8 and 32 tries, since no term limits the lies any more: a liar gets three in all, however soon it may tell them.

Honest code starts a fresh process after each conviction. After the second it only votes, until its owner runs `swarmgrad resume --mended`.

## Can attackers get the honest banned?

Not without the owner's word. We tried these ways, and found none.

| Way | Why it fails | Test |
|---|---|---|
| Hold a faulty machine's shares back, and enter them one by one | All shares from before a notice are one offence. So a third needs a try that opened after the second was in the ledger | `test_wrong_shares_from_before_the_second_conviction_never_make_a_third` |
| Wait for a restart, a lost disk or an old backup | The peer reads its standing from the block that opens the try. The folder holds only the owner's word, which names the run and the notice, so to lose it is safe | `test_a_machine_that_always_errs_alike_only_votes_after_its_second_conviction` |
| Leave out its announcement that it trains no more, so that it stays in a crew | It signs no root there either | `test_at_its_last_chance_a_machine_signs_no_root_even_in_a_crew` |
| Use a share that an old release signed just before revision 2 | A try that opened at revision 1 is no last chance | `test_a_share_from_a_try_that_opened_at_revision_1_is_no_third_conviction` |
| Found a successor that gives the honest two convictions | They then only vote. A founder can stop its own run anyway | `test_no_inherited_record_makes_a_rule_fail_under_attack` |
| Forge certificates, or write a task that differs on chosen machines | That gives two convictions, and no third | |

An owner who says that the machine is mended when it is not can lose the membership. The ban then rests on three wrong results that anybody can compute again.

## What lost

- **An option of `join` for the owner's word.** It would stay in a service's command line, and so vouch for every later fault. `--repair` has the same flaw, and mends no chip.
- **Counting a double vote as a conviction.** A restored backup can vote twice unnoticed, and honest code cannot stop voting as it stops training. So this would be a way to an honest ban. Double votes stay unpunished, and agreement is safe without that.
- **Convicting the signer of a root whose job is certified as failed.** A batch can fail for want of memory, or for a while, so that signer may be the only sound one.
- **Trials after the last step.** A conviction then suspends nobody, and every run would end later.
- **No serving at all without crews.** A run of three with one member suspended and one asleep would then halt until the sleeper woke. So such a try counts if the suspended are all that is lacking.
- **Having the ban's block hold the third share.** A share is often in the ledger before its job's certificate. Only its crew mates could send it again, and only until the next try ends. So the state keeps it, about 200 bytes for each such ban.
- **Restarting by a poll alone.** With quick steps a first suspension ends within the poll's second, and the same process earns the second conviction. The peer itself now stops computing.

## Costs

- A liar that does 256 honest jobs for each lie is never banned (the attack `launder`). Each lie spoils one job, which it could also do by silence.
- Members that got two convictions at revision 1, however long ago, stop training when revision 2 begins.
- `verify` recomputes the two earlier convictions only if the folder still has their blocks, models and data.
