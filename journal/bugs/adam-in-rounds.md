# In local rounds, Adam took steps of the wrong size, and learnt a long tail slowly

Found by an independent test of the clients. With `local_steps = 8`, three small scripts ended at 10 to 40 times PyTorch's loss, and every peer exited with 0.

**Cause.** Each second moment began at its tensor's mean square in the round's first gradient, and then moved by `1 - beta2`. At PyTorch's 0.999 a round never forgot that start. A head that the first batch missed, or a sparse embedding, took steps 30 times too long, and features of unlike size shared one divisor.

**The first fix.** The start became the mean of each column, and counts as one gradient in a plain mean, until `beta2` forgets faster. Beside Muon the start stays the tensor's mean and counts as 19 gradients. So the default, with its `beta2` of 0.95, has the same bits and its measurements stand.

Four rules were compared in a simulation of 2 peers, rounds of 8 and no outer momentum, with one seed each:

| Held-out loss | PyTorch | Before | Adam begun afresh | Tensor's mean as one gradient | Column's mean as one |
|---|---|---|---|---|---|
| four heads | 0.020 | 0.185 | 0.030 | 0.032 | 0.031 |
| sparse embedding | 0.0065 | 0.018 | 0.0066 | 0.0066 | 0.0066 |
| one feature 64 times the others | 0.0056 | 0.29 | 0.0054 | 0.0058 | 0.0054 |
| next token, of 1,500 with a long tail | 2.76 | 2.75 | 2.86 | 2.83 | 2.81 |

**Cost.** Rare tokens are damped for less long, which cost 2% in the last row. Rounds of AdamW have other bits, also in a migrated run. Tasks that are not exact were [only partly cured](damped-adam.md), and now have no rounds.

**Small rows.** A row whose gradients are far smaller than its column's was still held back. In a regression where 128 of 136 outputs counted a thousandth in the loss, two real peers with exact rounds of 8 ended at a mean square error of 0.088, against PyTorch's 2e-7. The same holding back is what protects rare tokens, and a round cannot tell the two apart.

For a while founding trained such a task both ways, and refused a loss that was 30 times too high (44d9136). That passed smaller harm, and refused a classifier of 500 classes that swarms took from 6.2 to 0.017.

**The second fix.** Founding finds such tensors, and their values keep their own moments. The others lean on their column in all of the round's gradients, and for longer. [moments-in-rounds.md](../moments-in-rounds.md) has the rivals and the limits. On a real peer an output with a thousandth of the weight ended at 0.42 before and at 0.082 after, against PyTorch's 0.081.

**What `init` chooses (Z11).** It chose rounds for custom tasks and fine-tunes too, by a forecast that was fitted on language models from scratch. It now chooses them only for those, and for `synthetic`. The others pay with more exchanges on slow links. A migration chooses nothing: it keeps the rounds that its run had.

**The last fix.** Rounds that an organizer asked for still learnt a long tail of classes more slowly than PyTorch, since a round cannot know how rare a row is. `init` and `local` now [refuse rounds](../rounds-where-measured.md) for scripts and custom tasks. A stored run goes on as it began, because its gradients must keep their bytes.

**Tests.** `test_init_refuses_rounds_for_a_custom_task_or_a_script`, `test_init_chooses_no_rounds_for_a_task_that_may_have_a_long_tail`, `tests/tasks/test_moments_in_rounds.py`, and `test_a_round_of_adam_goes_about_as_far_as_pytorchs` and `test_muons_other_tensors_soon_forget_their_start_whatever_beta2` in `tests/tasks/test_rounds.py`.
