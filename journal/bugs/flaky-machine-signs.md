# A flaky machine signed wrong results, and one whose fault repeats still does

Id: K10. It was on the list of known bugs, and a study of their causes proposed the rule. A review of 0.3.0 lists what remained as Z18.

## How it showed

With 20 peers that each spoil 2% of their computations, honest peers were banned for wrong gradients before the run halted.

## The cause

Auditors and jurors compute twice before they act, but an author signed its first result. In an exact run one wrong bit is a ban.

## The fix

In an exact run a peer computes its gradient or round twice, and so does a checker of another's round (`Calculator.gradient_to_sign`). If the two differ, it signs nothing and declares itself unfit.

Runs that are not exact still compute once. A wrong gradient there costs a suspension, and an honest peer stops computing before it could be banned. And near an optimum two of their
gradients may differ by rounding alone, so that a test of every one could make sound machines unfit.

Checking only the first few hundred gradients would make bans rarer, and not end them.

## The cost

A contribution to an exact run takes twice the computing, so a run that computing bounds goes at half the speed. `init`'s forecast counts that, and may choose shorter rounds. The simulator does not:
its `gradient_seconds` is the time of any job that computes a gradient.

## The other statements

Tiles, slices and the packing of a gradient were still computed once, and one flipped bit in any of them was a ban. Each is now computed until two results agree, at most four times (`node/compute/repetition`).

Two computations also agree on bytes that have gone bad in memory. So the inputs of a tile or a slice, the exhibits behind a finding of guilt, and the parameters behind a gradient are hashed again after the work.

An accuser or a juror checked a tile twice, but compared only its two findings, and two different faults both say "guilty". It now compares the bytes. An attestation needed nothing: it is signed only if the result has the owner's hash.

That doubles the clipping and the packing, and adds a pass of hashing over their inputs and the parameters.

## Since then

[All work is computed once](../computing-once.md) again, since others repeat it before it counts. Only a marked peer computes twice.

## What remains

**Limit.** A fault that repeats exactly cannot be told from a lie. Others see only the signed bytes, and a liar can sign the very same ones, so any rule that spares this machine spares that liar.
The machine itself has nothing to compare with but its own results and the references that it passed at its start. So it is suspended. Its notice [keeps it from a ban](both-passes-err-alike.md). No expected failure shows this limit.

## Tests

`tests/faults/test_faulty_machines.py`.
