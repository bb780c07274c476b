# A record's aggregate is up to twice what braking SGD took

`StepRecord.aggregate` cuts each slice at half the published radius. Since [that radius was doubled](braking-outgrew-the-radius.md), SGD with plain momentum cuts at a quarter, and takes more only against its momentum.
In a first step with a long slice, the record had 0.177 where the model took 0.089. By reading, `lab.shift` measures the same vector. Training does not use it.

**Fix.** `aggregate` is what the optimizer receives, and the brakes are part of the optimizer, as `clip_norm` is. A record now also has `unbraked`, which SGD takes whatever its momentum. The test shows it taking the one without momentum, and the other against it. What lies between needs a replay of the model.

**Test.** `tests/lab/test_braked_records.py`.
