# `init` overstated a swarm's worth by half

In [a race](../worth.md) on a processor without VNNI, 16 peers were worth 0.92 machines. `init` would have printed about 1.9, and so would not have said that one machine is quicker.
It took plain PyTorch's speed as a fixed share of the exact one's, and now times both (`test_init_times_plain_pytorch_too`). Its model of rounds was too hopeful for long runs, and is fitted again.

That gave 1.37 for a Llama's 1.34, but 1.48 for the 0.96 of `text` (Z15). There a local step took 73 ms when timed alone, and 94 among 16 peers on one machine, with their evaluations. Its rounds also teach a tenth less than the model says.

**Fix.** The worth now allows for that slowdown, which is the larger of the two that were measured. It is 1.15 for `text` and 1.06 for the Llama, so each is a fifth off. Under 1.3, `init` says that one machine may be quicker.

**Cost.** It says so of the Llama too, whose swarm won. The factor comes from these same races, and no new one has checked it.

**Test.** The `text` case of `test_the_worth_is_within_30_percent_of_a_real_race`.

## Plain PyTorch was timed with a slower loss

**Found by** [a newcomer's trial](../a-newcomers-hour.md), in which timing a gradient tripled the forecast's worth.

**Cause.** Outside exact arithmetic, a language model adds up its loss in a careful way, on which processors agree. The timing of plain PyTorch used that loss too, although a lone machine would use torch's quicker one. For a Llama of 3.3M with 50,257 tokens, the plain gradient seemed to take 1.82 to 1.91 times as long as the exact one. With torch's loss it takes 1.13 to 1.29 times as long. For 135M the difference was within the noise. The races have always used torch's loss.

**Fix.** `ordinary_gradients` uses torch's own loss. `test_plain_pytorch_is_timed_with_its_own_loss` failed before.

## Plain PyTorch was never timed in bfloat16

**Found by** a profile of `init` for a Llama of 135M. It said that two peers in one crew were worth 1.47 machines, although both compute the same batches.

**Cause.** On a processor with quick bfloat16, `init` times plain PyTorch in float32 and under autocast, and takes the quicker. But every gradient runs within a guard that widens a task's autocast to float32. That guard widened the stopwatch's autocast too, so float32 was timed twice.

**Fix.** The stopwatch sets autocast's type inside the guard. `test_plain_pytorch_is_timed_in_bfloat16_where_the_processor_has_it` failed before.
