# Rounding can suspend an honest peer in a task that is not exact

**Found by** the project's own records (K9), in [claims.md](claims.md).

**How it showed.** About 1 in 3,000 close checks of honest ReLU gradients failed between unlike machines.

**Cause.** A last digit decides on which side of a kink a value falls.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
