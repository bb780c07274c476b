# What the fixes of release 0.6.0 cost

Each bug's file gives its own cost. This entry has the sum of the first fixes in the main case, and then a list of what the later ones cost.

`python benchmarks/wide_area.py run home-attacked` ran on an otherwise idle AMD EPYC with 32 cores, in turns, three times each. The candidate was 2ce62dc3. It had the budgets, the bounded estimates, the check of the optimizer's state and revision 2, but not the later charging of relayed letters to their authors.

| Commit | Batches a second | Median step, s | p99, s | Processor, s for each peer and step |
|---|---|---|---|---|
| 112902cc | 12.41, 14.09, 11.25 | 6.04, 5.68, 6.06 | 14.0, 10.1, 14.1 | 0.664, 0.640, 0.671 |
| 2ce62dc3 | 12.21, 11.43, 11.94 | 6.13, 6.06, 6.20 | 13.8, 14.5, 14.1 | 0.652, 0.690, 0.709 |

The median goodput is 4% lower, which lies within the release's own range. The whole machine's processor time was 8% higher. The check of the optimizer's state makes each update about a fifth slower, and may be most of that. We did not separate the changes.

Nothing ran on a GPU. Two requests for one were refused.

## The later changes

These came after 1f7bb526, and their costs were not timed together. Six later runs of the main case did not show the 8% of processor time again: a peer's step took 0.69 to 0.74 s, against 0.68 to 0.72.

| Change | Cost |
|---|---|
| [Helpers repeat a late job](late-jobs.md) | A member that vanishes in a long job doubles that step, where it took about 1.4 jobs and was short. A try that no helper can save waits for three deadlines in place of one. There are three new kinds of message |
| Changes of the number of crews are rationed | Crews can stay up to two thirds too large |
| [Spare members](guests-in-the-ring.md) | Simulated, `home-attacked` went from 21.8 to 21.6 batches a second, and `uneven` from 14.3 to 13.0 and from 13.7 to 13.9. Attackers can make the spares stay, at up to 36% of the speed. They were not timed on real peers |
| A ring in reserve | The state holds one more ring |
| [Pleas for late slices](headline-time.md) | A column whose whole crew is silent is widened one wait later. Calm crews sometimes plead needlessly, which sent up to 8% more inputs with a shorter grace than the present one |
| [Missed slices come first](bugs/missed-slices-wait-behind-the-next-step.md) | On slow lines, voters outside the crews get a step up to half a step late in the test, and most of a step with other seeds |
| [Late votes take more ways](hostile-leaders.md) | At night each vote takes up to 16 relays in place of about 10. A block with a late vote sends several times the votes. Two searches of the model add about 70 s of one core to the tests |
| [A first seed from trials](unlike-machines.md) | The first try of a slow run of 40 or more members makes no step |
| Thin downlinks leave the crews | Such a member keeps its longer time for nine tries |
| [Convictions lapse](convictions.md) | A liar that does 256 honest jobs for each lie is never banned. The state keeps about 200 bytes for each ban by a third conviction |
| [Full steps from few crews](short-steps.md) | Steps are longer at a low turnout |
| More checks against wrong models | A checkpoint takes twice as long to load. Each update is read once more, and a new custom task hashes its tables as it is built |
| More receipts before a leave | Before the last source may delete its folder, the others need room for two copies from 7 members on, and for three from 14. From 7 members on, an archive's `leave` exits with 2 while only one other volunteer's archive holds its steps. A lone archive's `leave` also asks the members behind NAT, 16 every 5 s |
| A backup in the existing files is noticed | One more sync for every 10 s of voting |
| [Borrowed files](bugs/a-needed-file-displaces-a-shard.md) | Memory for one gradient's files, and 16 MB more |
