# A bias within the audits' tolerance plants a backdoor in a long run

In a task that is not exact, an auditor allows each value 0.2% of its size. One process stood for 20 peers, of which three spent that on a trigger at every step.
Its probability was 0.028 after 2,000 steps and 0.93 after 6,000, where calm runs gave 0.003 and 0.017. The loss was unchanged, and no audit can object. The real protocol was not run for so long.

**Cause.** The bias adds up with the steps, and the honest noise only with their root. It also gains with the root of the swarm's size. The earlier measurement had seven peers and 2,000 steps, and so found little.

**Fix.** A PyTorch task that cannot be exact [computes in float64](../inexact-checks.md), and only a difference in last digits counts. `test_no_bias_counts_in_a_task_that_is_not_exact` shows that.

**The rest.** A plain task kept the whole tolerance. [Every task is now checked by its roots](../one-check.md), so no bias counts.
