# BLS signing is not strictly constant in time

**Found by** the project's own records (K57), in [library-review.md](library-review.md).

**How it showed.** Whether that leaks the key was not measured.

**Cause.** It lies in the library.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
