# A gradient that cannot arrive in time

**Reversed.** Format 7 has no grid and no tiles. [Crews on a ring](ring-rules.md) compute each step, and [offers](offers.md) carry its bytes.

## The problem

Among 4 peers with 20M floats, one at 20 Mbit/s needs 4.25 s for its input, and a step takes 2 s. None of its work was ever used. A smaller batch saves no bytes. A wholly unused batch was kept and computed again, and was late again.

## Options

**Wait for it.** An honest slow peer looks exactly like an attacker that sends at the last moment, so any wait is one that attackers can have. Here it would also halve everybody's rate. We wait for at most 3/n of a step among n < 12 peers.

**Make each of a laggard's unused batches a debt.** A laggard that was only absent would come back to debts that it cannot pay, and 150 silent attackers would fill the ledger with theirs. Not built.

**Accept either the old gradient or the recomputed one.** Its member could then choose between two values that it has seen. Not built.

**Let the member ask.** After two gradients in a row that were ready in time and wholly unused, it signs a `Deferral`, and the ledger turns the batch into debts for that gradient. The ledger takes this only before the step at which the batch
would be computed again. **Chosen** (10bbfb3).

A debt alone did not help, because its bytes set out when it was due, and were late again. So a member deposits owed slices with their owners in the background, and an owner keeps an input that came after its tile. At the due step only the
signed statement travels. While a whole gradient is still on its way, the member computes no other.

Three details each cost most of the gain until they were fixed. The first upload must be the deposit itself, or the end of the step cancels it. An owner must not ask for a deposit that is overdue, since the copy takes the uplink from the
next one. And a debt that moves on to another row's owner must be deposited there too.

## Results

Simulated, with gradients of 1.5 s and 20M floats, over steps 9 to 40 of one seed. The slow peer has 20 Mbit/s. Each cell has the share of the steps' slices that used it before and after, and then what it had used as a share of the gradients
that it computed, which is rough since debts cross the window's ends.

| Peers | Others at 100 Mbit/s | The same, and it is behind NAT | Others without a limit |
|---|---|---|---|
| 4 | 9%, 28%; 66% | 3%, 31%; all | 0, 25%; all |
| 8 | 59%, 44%; 56% | 30%, 56%; 58% | 0, 3%; 44% |
| 20 | 52%, 61%; 61% | 29%, 42%; 42% | 0, 38%; 81% |

A peer that computes five times as slowly shrinks its batch, and had 72% to 97% of its gradients used.

On real processes, on a busy machine, the slow one of 4 peers had 12 of its 15 gradients used, and 9 of 14 in a second run.

## What it costs

Such a gradient is four steps old when it counts. Its auditor must first replay the parameters behind it, which took about 0.7 s on top of the gradient's 1.5 s, and then starts its own gradient late. In the second real run the median step
was 4.7 s, against 3.2 s for four quick peers at the same time. So in a very small swarm the slow peer now costs more goodput than it brings. Keeping the parameters of the last four steps would spare the replay, for four times the model's memory.

## Owners that could not answer a challenge

Twelve simulated swarms of 20 honest peers and 10M floats ran for 50 steps, on uplinks from 2 Mbit/s, some behind NAT or with churn. They suspended owners 32 times. A bundle goes out behind the steps, and on a full
uplink it waited for 10 to 20 blocks. Each timeout of the asker queued another copy ahead of the examiners'. The attester could have served it, but had dropped it with the block.

| Change | Suspensions |
|---|---|
| none | 32 |
| one copy for each link, the attester keeps it a block longer, examiners pass it on, and it goes before the step once a panel has waited in vain | 1 |

The changes were not measured one by one. Goodput was the same within the noise. The last case was an owner that was killed just as its challenger got the bundle, so the challenger now serves it too.
An owner still loses its tiles for 16 blocks if it crashes and nobody else has the bundle, since hiding looks the same. Writing each bundle to disk would mend only some of those, at the cost of a write for every tile.
