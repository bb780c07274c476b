# Careful liars in a large model in float64 are not banned, and could veto steps without end

**Found by** an independent test of [the one check](../one-check.md). A review of 0.3.0 lists what remained as Z44.

**How it showed.** Where no judge is sure of a root, a refuted author only sits out, and one refutation was forgotten every 1,024 tries. So each liar could have a step's exchange made again that often, at a price of four tries. By arithmetic that is 15% of all tries among 1,000 members, and 26% among 1,800.

**Fix.** An author's own refuted gradients are counted apart, and one is forgotten only every 128 f tries. Liars can so keep up one veto in 128 tries, after about eight each in a run of 100,000. A checker's wrong root costs no exchange and is forgotten as before, which matters since a machine checks many more gradients than it makes.

**In format 6 this was a limit.** [A gross lie is convicted](small-float64-model-acquits.md) if an honest member holds its bytes under their signed digest. A small one is not, nor a root that comes without inputs. No rule can ban them all: a liar can find the doubtful values as well as a judge, and tip just one. That is the root of an honest machine, and buys the same veto. A gross liar that sends nobody its wrong bytes also only sits out: it leaves just a root, which an honest machine might have signed too.
An honest author whose gradients differ more often than that period now sits out ever longer. By our projection that begins near a billion parameters at 8 bits among 200 members. Its roots are those of a careful liar, so a rule that spared it would let liars veto as often.

**Test.** `test_an_author_that_is_always_acquitted_cannot_veto_a_step_after_each_pardon`.

**Answered by format 7.** There are no acquittals. A root that differs from the certified one convicts in every arithmetic. See `test_no_bias_counts_in_a_task_that_is_not_exact`.
