# Choices among true values still drag the model a little

**Found by** the project's own records (K19), in [steering.md](steering.md).

**How it showed.** The total shift was 2.4 to 2.6 times that of chance, and grew.

**Cause.** Each rule that makes a value fall due has a way out for honest failures.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
