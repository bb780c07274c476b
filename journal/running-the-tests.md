# Running the tests

CI failed twice, once for a racy test and once for a full disk. A run left 19.4 GB, and pytest kept three runs.

## Disk

| Change | Peak of the striped power cuts | Left by them |
|---|---|---|
| None | 11.3 GB | 11.3 GB |
| Only failed tests keep their folders | the same, by reasoning | 1 MB |
| And a cut deletes each copy whose file has gone (tried in a review, never committed) | 5.3 GB | 1 MB |
| Or a cut reads all homes into memory, deletes every copy, and writes the homes back | 3.4 and 3.3 GB | 1 MB |

The last is also the simplest, since it needs no count of links. Its two figures cover both striped trials, which take turns. The other needs 3.1 GB.
The turn is a file lock, so it holds however pytest deals out the tests. It cost one worker 72 s. The wheel's environment peaks at 1.1 GB with PyTorch for processors, and is gone before the tests start.

A run prints its peak and does not fail on it. The peak is sampled, and depends on which tests meet, so a bound would be one more test that fails by chance.

## What deleting folders broke

We took the retention policy for a free setting. With it alone, 6 of 4,183 tests failed, in three files. Each writes a task's module and imports it by name, and got the module
of an earlier test in the same process, whose file had now gone. pytest also hands a deleted folder's path to the next test of a like name.
Two fixtures had already been mended for such namesakes, one by one. Now one hook forgets every module in a test's folder, and leaves the folder there, empty.

## Stages

On 32 cores with a load of 25 to 95, the 577 tests with real peers or links took 7,046 s without the striped trials, and the 3,606 others 8,194 s. The longest took 159 and 102 s.
Twelve workers were too few for tests that use one core, and too many for those that start up to 40 peers. So the first stage got 24 and the second 8. These two numbers were reasoned, and not compared with others.

With the longest first, all three trials of 40 peers would start together, so they take turns too. Tests are marked by their fixtures and their module's text, since a mark that must be written by hand gets forgotten.
That marks some quick tests as real, which costs only their place in the quick tier.

The quick tier leaves out those and every test that took 5 s. Its 3,366 tests took 314 s with five workers on the busy machine, and 1,550 s of processor time.
That should be under two minutes with the 24 workers of 32 cores, which was not measured.

## Side by side

With format 7 a whole run took 57 minutes on 32 busy cores: 9 to install, lint and build the wheel, 11 for the computing stage and 37 for the real one. Those ran one after another, although real peers mostly wait.
The tests' own times add up to about 11,500 s in each stage, at a load of 30 to 90. The longest takes 218 s, so the order and the number of workers matter more than any one test.

| Change | What it gains by itself |
|---|---|
| The stages run at once, the computing one at a low priority | The shorter stage's time, less what the two take from each other |
| 16 real workers in place of 8 | By the sum above, 12 of that stage's 24 minutes |
| The linters and the wheel run beside the tests | 92 s for the wheel, and about a minute for the linters |
| `.ci/run` installs once, where it did so twice | One build of the kernels, 20 to 40 s |
| The installer compiles the package | 0.25 s of each command's 0.95 s of processor time, where `PYTHONDONTWRITEBYTECODE` is set |
| A leaver no longer waits for a busy heir to apply steps that it holds | 60 s in one test of real peers, and in any run with long gradients |

Together they brought a whole run to 17 minutes at a load of 55 to 100, which other work shared, and to 14 at a load of about 60. The stages took 14 and 14 minutes, and then 12 and 11. The disk peaked at 3.8 GB.
No run had the machine to itself, and the gains in the table were measured or reasoned one by one, not by timing whole runs without each.

The priority keeps the simulations from starving peers that go by the clock. In return their guard against hangs is 20 minutes of wall time instead of 5. Their limits in simulated time are the same.

We looked at these and left them:

- **Importing PyTorch** is 43% of the tests that found a script's run. They start fresh processes on purpose, as `init` does, with other variables that PyTorch reads as it loads. A forked process would test something else.
- **The start and the end of a local run** take 1.2 s and 0.2 s, so no needless wait was left there. Finished peers of `join` linger for 3 s by design.
- **The simulator** has a flat profile, and three quarters of it is the protocol itself.
- **`striped_disks`** was thought to have little slack. At a load of 50 its run took 52 s of the 150 s allowed.

Three tests passed or failed by luck. In the build that passes slices unseen, the liar was banned after two steps, and in one run of seven none of its slices had counted by then. That build now drops evidence too.
The build in which one signer is enough could be caught by either of two complaints, and now only by the one that is meant. The test of memory under churn compared single spans whose counts move by 50, with a limit of 60. It now compares means of four.

Leaving the slow tests out before a change was merged proved costly: twenty minutes of changes broke 33 tests, most of them slow ones or ones with real peers.
Nine of those showed a real loss, as members that cannot punch had dropped out of the crews.

## Looking for luck

| Search | Found |
|---|---|
| The run above, on the overloaded machine | only those six |
| 109 tests of links, twelve times, with six copies on one core | no failure |
| 86 tests of real commands, three at a time on three busy cores | no failure |
| One case each of 395 tests, comparing the working folder, signal handlers, children, environment and PyTorch's settings before and after | a few threads, and five variables that seem harmless |

That does not rule out a test that fails once in a hundred runs.

## Fewer workers for real peers

With 16 workers on 32 cores, the real peers alone left no core idle, and a whole run took 12.5 minutes. Three such runs in a row each had one real test fail by chance, a different one each time. All three tests had assumed an order or a speed, and were mended. Others may do the same, so that stage now has 10 workers. It had 8 before the stages ran side by side.
