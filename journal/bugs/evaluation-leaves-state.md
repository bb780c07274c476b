# What an evaluation left behind got honest peers banned

**Found by** an independent test of the clients and connectors.

**How it showed.** A script's `metrics` switched augmentation off, divided by zero, and never switched it on again. Two of four identical peers were banned by step 26.

**Cause.** Peers evaluate at different steps, and the state was compared only around gradients. Going on after an error in `metrics` made that easy to meet.

**Fix.** `tasks/custom/traces.py` takes snapshots around each evaluation. If one leaves a change that the next gradient does not overwrite, the peer discards that gradient and builds the task anew. It compares up to 16 gradients of the old build and the new one. If they agree, the changed names count as harmless from then on. Otherwise it warns, and builds anew each time.

Undoing the changes was considered and dropped: it would break a cache whose size is kept beside it.

**Cost.** Four snapshots for each evaluation. A task that keeps a score is built once more after each start, and one whose evaluations do harm after each of them.

**Limits of the fix.** A name that did no harm in those gradients is trusted, so a counter of evaluations that matters only later gets through. So does what no snapshot sees. Both are cases of [rare hidden state](rare-hidden-state.md).

**Test.** `tests/tasks/test_traces.py`.

## Two faults of the rebuild

An independent test of this fix found both.

**A factory's module was not run anew,** since `join` imports it before the first build. Its changed state survived, counted as harmless, and honest peers were banned. A rebuild after an evaluation now forgets the modules that came with the factory too.

**A task that cannot run twice ended every peer at step 1** if it kept a best loss, though 0.1.0 trained it. Its helper called `torch.set_num_interop_threads`. A peer now keeps a factory's old build until the new one exists. If that fails, a second process builds the task and gives the gradients to compare with. If they differ, the peer stops and says why, where it would have been banned. At first it only warned and trusted the changed names. Refusing such a task at `init` was dropped, since it trains correctly. So was a new build on the old modules, which differs if a helper seeds torch.

**Cost.** A factory's two builds are in memory together for a while.

**Limits of the fix.** A factory that fails in the second process too, or whose batches are not there as whole files, is still trusted with a warning. One whose second import succeeds must give the same task. A script has no old build to return to, since its folder is replaced. So one whose code or configuration is edited under a running peer ends that peer at a rebuild.

**Tests.** `test_a_rebuild_resets_the_module_of_a_factory_that_was_imported_early` and the next three.

## A trace that the next gradient read and then cleared

**Found by** an independent test of tasks. A LoRA layer merged its adapter into the frozen weight in `eval()`, and took it out in `train()`. By step 4 the founder was convicted.

**Cause.** Each call resets such a weight, while the layer's flag stayed set, so the first gradient after an evaluation took out what was not there. The traces trusted every name that a gradient set again, even if it had read it first.

**Fix.** If a gradient clears a trace other than a layer's mode, it is computed again, and the second counts. And a `train()` that writes to a tensor of the `state_dict` is refused by name, at founding and in a stored run. Repeating alone would train that layer rightly, but the export would hold the merged weight beside its adapter.

**Cost.** One more gradient or round after each evaluation that leaves such a trace.

**Tests.** `test_a_layer_that_merges_its_adapter_for_evaluation_is_refused` and the next in `tests/tasks/test_script_side_effects.py`.
