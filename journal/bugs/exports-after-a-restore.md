# `--export-every` kept another model's exports, and made nothing up in a pause

**Found by** an independent test of the operator's tools.

**How it showed.** The only voter was restored from a backup and trained on at another rate. The abandoned model's exports stayed, without a word. And a peer that was killed as it reached a pause never exported that step.

**Cause.** The exporter knew its exports only by their steps, and heeded only steps that were applied for the first time.

**Fix.** It records their state hashes. When a step comes again with another, the exports from there on move aside and are made again. Replayed and loaded steps make up what is due.

**Cost.** The record keeps 1,024 hashes. An older step is compared only if its `.safetensors` file is still there.

**Test.** The last two in tests/cli/test_export_every.py.
