"""One line of simulated figures for each case, for comparing two versions of the protocol.

    python benchmarks/trade_offs.py home:32:calm rack:200:slow:steps=12:seed=2

A case is LINKS:PEERS:TROUBLE[:steps=K][:seed=S][:gradient=SECONDS][:RULE=VALUE]. Links are `home` (20 to
100 Mbit/s) or `rack` (30 MB/s). Trouble is `calm`, `silent` (15% freeze after step 1), `slow` (that, and 10%
compute 10 times slower) or an attack by 15%. Blobs take as long as those of 10M floats.
"""

import random
import statistics
import sys
import time
from itertools import pairwise

from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.simulator import Profile, Rules, Simulation
from swarmgrad.numeric.codec import Codec
from swarmgrad.protocol.run import FULL_EFFORT

FLOATS, MODELLED, WARM_UP = 20_000, 10_000_000, 3


def measure(case):
    links, peers, trouble, *rest = case.split(":")
    given = dict(item.split("=") for item in rest)
    peers, steps, seed = int(peers), int(given.pop("steps", 24)), int(given.pop("seed", 1))
    seconds, draws = float(given.pop("gradient", 0.2)), random.Random(seed)
    bad = range(peers if trouble == "calm" else peers - peers * 15 // 100, peers)
    profiles = []
    for number in range(peers):
        profile = Profile(seconds * (10 if trouble == "slow" and number % 10 == 0 else 1), 0.03, 0.003, 30e6)
        if links == "home":
            profile.delay_seconds = draws.uniform(0.05, 0.1)
            profile.upload_bytes_per_second = draws.uniform(20, 100) * 125_000
        if number in bad and trouble not in ("silent", "slow"):
            profile.parts = parts_for(trouble, first_step=2, settings={}, allies=tuple(bad))
        profiles.append(profile)
    start = time.process_time()
    rules = Rules(**{key: int(value) if value.isdigit() else value for key, value in given.items()})
    sim = Simulation(profiles, seed, steps=steps, options={"floats": FLOATS}, rules=rules)
    honest, applied, seen = sim.hosts[: bad.start], {}, 0

    def done():
        nonlocal seen
        view = honest[0].peer.ctx.view
        # Padding and headers weigh far more in a small slice, so the scale goes by the real sizes.
        real = Codec(MODELLED, view.grid.columns, sim.run.precision)
        sim._wires._scale = real.size("input") / view.codec().size("input")
        for now, _, note in sim.notes[seen:]:
            if note.event == "applied" and note.fields["step"] not in applied:
                sent = sum(h.sent_bytes for h in honest), sum(h.sent_messages for h in honest)
                applied[note.fields["step"]] = now, *sent
                if note.fields["step"] == 1 and trouble in ("silent", "slow"):
                    for number in bad:
                        sim.pause(sim.hosts[number])
        seen = len(sim.notes)
        return steps in applied and honest[0].peer.ctx.view.state.step >= steps

    if not sim.run_until(done, (60 + 3 * seconds) * steps):
        return f"{case} STALLED at step {len(applied)}"
    kept = [applied[step] for step in range(WARM_UP, steps + 1)]
    times, work = [b[0] - a[0] for a, b in pairwise(kept)], len(honest) * (len(kept) - 1)
    blocks = list(honest[0].engine.history.blocks(1))
    mask = (1 << bad.start) - 1
    used = statistics.mean(
        (int.from_bytes(result.contributors, "little") & mask).bit_count() / len(honest)
        for block in blocks
        if block.work and block.step > WARM_UP
        for result in block.work.slices
    )
    efforts = [n.fields["effort"] for _, host, n in sim.notes if n.event == "computed" and host < bad.start]
    used *= statistics.mean(efforts) / FULL_EFFORT
    view, mean = honest[0].peer.ctx.view, statistics.mean(times)
    return (
        f"{case} median {statistics.median(times):.2f} mean {mean:.2f} used {used:.2f} "
        f"goodput {used * len(honest) / mean:.1f} MB {(kept[-1][1] - kept[0][1]) / work / 1e6:.1f} "
        f"messages {(kept[-1][2] - kept[0][2]) / work:.0f} links {max(len(h.links) for h in honest)} "
        f"grid {view.grid.rows}x{view.grid.columns} redraws {sum(block.redraw for block in blocks)} "
        f"banned {sorted(view.state.banned)} until {kept[-1][0]:.0f} cpu {time.process_time() - start:.0f}"
    )


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        print(measure(argument), flush=True)
