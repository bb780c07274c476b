# A voter that keeps redialling escapes its ration of downloads

**Found by** the project's own records (K49), in [waiting.md](waiting.md).

**How it showed.** In the simulator it was served 1,017 MB in place of 350.

**Cause.** A peer is rationed only once it has voted over its present link.

**Open.** It has not been rechecked since, and no fix has been tried.

**Test.** None yet.
