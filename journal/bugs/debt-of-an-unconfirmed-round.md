# A debt of an unconfirmed round lets a liar force a redraw

**Found by** an independent test with liars, by reading.

**Reproduced** in the simulator, with one liar among eight in exact rounds. It holds back one slice until its batch is repeated, holds that back too, and four steps later sends zeros as its debt. Three of six seeds had one redraw in 45 steps, and nobody was accused. Without the zeros none had any.

**Cause.** `Dues.settle` makes debts of a repeated batch even if the step used none of it, and such a step need not wait for that round's confirmation. Checkers repeat only the present step's rounds. So an owner takes an input that can be neither confirmed nor refuted, and no leader can propose the step.

**Fix.** A repeated round makes debts only if the ledger has its confirmation. Otherwise its old debts stay, and it is repeated again. So every debt that an owner may take has a true digest in the ledger, and a wrong one is refuted.
We did not have owners refuse such debts, since honest members would then owe for 16 steps what nobody takes. Nor does a step wait for that confirmation, which would let a round that it does not use set its pace.

**Cost.** An honest repeat that is both unused and unconfirmed is computed once more.
A trainer that withholds a slice and its own report can keep its repeat unconfirmed. Among eight simulated peers it then got a new value of that slice every 4 steps, where it had one every 20. All are true, and from the same batch and rounding noise at later parameters. It sends nothing else in those steps. We did not measure how far it can steer by that.

**Test.** `test_a_debt_of_an_unconfirmed_round_forces_no_redraw_for_free` in `tests/protocol/test_debts.py`.

**Since then,** `test_a_debt_of_an_unconfirmed_round_forces_no_redraw_for_free` has gone with 66484c69, "Count no gradient until its line has confirmed it, and delete sampled audits".
