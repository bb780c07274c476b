# Do the tuned settings of rounds hold on other models?

On a model of 160,000 parameters with 32 trainers, four changes together had saved a factor of 1.45 in tokens, and 1.1 with 8 trainers. **That did not carry over.** Two of them gain a little when training from scratch, and are now the default there.

The *moments* are an inner momentum of 0.8 and a `beta2` of 0.999, in place of 0.9 and 0.95. The *outer schedule* takes the outer momentum from 0.5 to 0.9 and back, in place of 0.7. The fourth change halves the rate of all that Muon does not move.

These are held-out losses from `benchmarks/local_rounds.py --side-by-side`, with 512 tokens in a local step, or 256 with 16 trainers and for DistilGPT2. `text` has width 128, 4 layers and 0.86M parameters, and reads Python.
The Llama has width 128 and 3 layers, and reads C headers. For its fine-tune it first took 1,500 steps of AdamW on Python.

| Model | Trainers | Rounds × steps | Rate | Before | Moments | And the outer schedule | All four, at Muon's rate |
|---|---|---|---|---|---|---|---|
| `text` | 5 | 60 × 10 | 0.0078, the best of three | 1.552 | 1.549 | 1.557 | 1.557 at 0.0052, and 1.554 with "wsd" |
| | 16 | 60 × 8 | 0.012 before, then 0.0078 | 1.575 | | 1.570 | 1.570 at 0.0078 |
| | 4 | 16 × 48 | 0.0078, two seeds | 1.573, 1.578 | **1.556, 1.559** | | |
| | 4 | 16 × 48 | 0.004 | 1.581 | 1.582 | | |
| Llama from scratch | 3 | 12 × 48 | 0.003 | 2.306 | **2.270** | | |
| Llama, fine-tuned | 4 | 60 × 8 | 0.002 | 2.122 | | 2.119 | 2.169 at 0.002 |
| | 4 | 60 × 8 | 0.005 | 2.081 | 2.064 | 2.137 | |
| | 3 | 12 × 48 | 0.005 | 2.195 | 2.128 | | |
| | 3 | 12 × 48 | 0.002 | 2.161 | 2.137 | | |
| | 3 | 12 × 48 | 0.0001, the default | **2.871** | 2.921 | | |
| DistilGPT2's top two blocks | 2 | 3 × 24 | the default | **3.229** | 3.256 | | |

- **The moments help long rounds at a high rate.** `text`, and `hf` from a `config`, have such a rate, and get them with Muon. `beta2` alone gave the Llama 2.305 from scratch and 2.153 in the fine-tune at 0.002, so most of the gain is the momentum's.
- **They harm a fine-tune at its default rate,** on both models. So fine-tunes keep 0.9 and 0.95, as do custom tasks and other optimizers, which were not measured.
- **The outer schedule and the halved rate gained at most 0.005, and lost up to 0.07.** They are not adopted. They were not tried with 32 trainers or with 60 long rounds, where they first won.

A stored run has its own settings. A successor of a run with 0.9 or 0.95 keeps them, unless its file gives others.
