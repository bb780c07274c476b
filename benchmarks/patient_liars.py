"""How many false tiles get into steps when 4 of 32 owners lie only while the first audit cannot catch them?

Run it against either version of the protocol. With one auditor, that is when an ally is a candidate. With
chunks it is always: the lie is in one chunk, and the prototype's members pass it as if they had drawn others.
"""

import sys

from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.attacks.catalogue import BUILT_IN
from swarmgrad.lab.attacks.roles import BadTile
from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.protocol import bitmap, messages
from swarmgrad.protocol.jobs import ClipTile

PEERS, ALLIES, STEPS = 32, (28, 29, 30, 31), 300
lies = set()


class Patient(BadTile):
    def result(self, job, result):
        if not isinstance(job, ClipTile):
            return result
        if not hasattr(messages, "Chunk"):
            candidates = job.view.grid.tile_auditors(job.row, job.column, job.view.state.beacon)
            friends = self.allies.intersection(candidates) - {self.ctx.me}
            if not friends:
                return result
            for peer in candidates:
                self.ctx.strikes["attest", peer] = -9 if peer in friends else 0
        lies.add((job.view.height, job.row, job.column))
        return super().result(job, result)


BUILT_IN["patient"] = Patient
for seed in map(int, sys.argv[1:]):
    lies.clear()
    profiles = [Profile() for _ in range(PEERS)]
    for number in ALLIES:
        profiles[number].parts = parts_for("patient", first_step=2, settings={}, allies=ALLIES)
    sim = Simulation(profiles, seed, steps=STEPS)
    ctx = sim.hosts[0].peer.ctx
    sim.run_until(lambda ctx=ctx: ctx.view.state.step >= STEPS or len(ctx.view.state.banned) == 4, 3000)
    used = sum(
        (block.height, row, column) in lies
        for block in sim.hosts[0].engine.history.blocks(1)
        for column, result in enumerate(block.work.slices if block.work else ())
        for row in bitmap.unpack(result.rows)
    )
    print(
        f"seed {seed}: {used} false tiles, banned {sorted(ctx.view.state.banned)}, step {ctx.view.state.step}"
    )
