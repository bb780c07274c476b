# Rounding costs some models over 2% of their loss

**Found by** the project's own records (K22), in [parity.md](../parity.md).

**How it showed.** A pretrained text encoder was 1.6 to 5.6% worse.

**Cause.** The packing of gradients in 4 bits. `tests/parity` gave these excess losses for that encoder:

| Bits | Seed 0 | Seed 1 |
|---|---|---|
| 4 | +1.7% | +5.9% |
| 8 | -1.9% | +1.9% |

**Fix.** Custom tasks and scripts get 8 bits by default. `text` and `hf` keep 4, which were measured on language models.

**Cost.** Such a run sends nearly twice the bytes. `[precision]` can still choose 4.

**Rounds (Z11)** kept their 2 bits for any task, although those too were measured only on language models. Custom tasks and scripts now get 8 there as well, which is about four times the bytes. `test_so_do_its_rounds` shows that. A stored run keeps its bits until it has a successor.

**Test.** `test_a_custom_tasks_gradients_get_eight_bits_since_nobody_has_measured_what_fewer_cost_it` in `tests/tasks/exact/test_founding.py`. The parity test passes either way, by its range of seeds.
