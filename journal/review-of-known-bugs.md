# The known bugs of 0.3.0 that have no file

A review of the records of 0.3.0 listed 62 bugs, Z1 to Z62. Most have a file in [bugs/](bugs/README.md) that names the id. These are the rest, which concern speed, the records and the tests.

| Id | What it said | Now |
|---|---|---|
| Z51 | Large swarms are slow, and [worth few machines](worth.md) | No attempt. Checks of late lines now [cost more](bugs/late-lines-let-lies-count.md). Only benchmarks show it, and the README gives the figures |
| Z52 | Nothing has run on a GPU, ARM, a wide-area network or a home router, nor has a whole day of 1,800 members | Still so. No test can show a fault there without the hardware, and the README says so |
| Z56 | Some records named deleted tests and mechanisms, and open bugs stood among the limits | Mended. Each such file says what has gone since |
| Z57 | Nobody had attacked six changes of rules | An independent test found no way to forge a snapshot within 15%. The other five were only read again |
| Z59 | Some tests failed now and then | No new cause was found: the successor's test passed 72 times, and `[renege]` 58 draws. Two tests in `test_stragglers.py` can still skip themselves |
| Z61 | Some tests [ask less than they did](changed-tests.md) | No attempt |
| Z62 | The recorded loads cannot judge promise 3, nobody has looked for counted lies among 1,000 real peers, and the simulator has no limits on downlinks | No attempt |

## Limits and remainders, read again

A second reader went through the 24 limits, and asked of each whether its file shows that no fix is possible. Four did so only for a part, and the rest of each is open again:
[fetches](bugs/fetches-grow-with-checkers.md), [rival ledgers](bugs/rival-ledger-unnoticed.md), [a full relay](bugs/full-relay-stops-the-swarm.md) and [hidden state](bugs/rare-hidden-state.md).

Other files said what their fix had left, and stood in neither list. Ten of those remainders break a promise, and are now open, each with a test that shows it. The others are costs, documented thresholds, or parts of mechanisms that have gone.
