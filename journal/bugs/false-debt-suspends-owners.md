# A false debt got honest owners suspended in float64

**Found by** an independent test of the guards against liars, on real peers (H5).

**How it showed.** A liar showed an owner an owed slice under a made-up root. The owner accused it, the jury was unsure of a million values and acquitted, and the owner lost its right to accuse, for twice as long each time.

**Cause.** It was the one accusation that was made without judging the work as a juror would. Each such message also made a further one, which pushed the owner's others out.

**Fix.** In float64 the owner first computes the gradient and weighs it. It acts on one false debt of a member in each try, and in float64 in 32 tries.

**Cost.** So often, a liar can make an owner in float64 replay up to 16 steps and judge one gradient. Where no judge is sure of a root the liar goes unpunished, and its slice never counts.

**Test.** `test_an_owner_accuses_a_false_debt_only_if_a_jury_would_convict`, with the attack `trials:FalseDebt`.
