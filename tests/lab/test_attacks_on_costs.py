"""Junk and requests that would cost honest peers time or memory."""

from collections import Counter

from swarmgrad.lab.attacks.base import Unprovable
from swarmgrad.lab.attacks.skirmish import Skirmish
from swarmgrad.protocol.effects import Send
from swarmgrad.protocol.types.blocks import MAX_BLOCK_BYTES
from swarmgrad.protocol.types.net_messages import MAX_MESSAGE_BYTES, Routed, Want
from swarmgrad.protocol.types.records import Signed, encode
from swarmgrad.protocol.types.sync_messages import Locked


class Ballast(Unprovable):
    """Sends junk that others would keep for later, keep count of, or pass on ahead of their own votes."""

    def on_height(self):
        ctx, junk, victims = self.ctx, bytes(MAX_BLOCK_BYTES), self.victims
        for _ in range(24 if victims else 0):
            self.send(victims[:1], Want(ctx.random.randbytes(32)))
            self.send(victims[:1], Locked(ctx.view.height + 1, junk))
            self.send(victims[:1], Routed(victims[-1], Signed(ctx.me, ctx.nonce, junk, bytes(64))))


def count_urgent_bytes(skirmish):
    """What each honest peer sends ahead of all else."""
    totals = Counter()

    def observe(host, effect):
        if isinstance(effect, Send) and effect.urgency == "control" and host.number not in skirmish.attackers:
            totals[host.number] += len(encode(effect.message)) * len(effect.to)

    skirmish.simulation.observers.append(observe)
    return totals


def test_ballast_is_neither_kept_nor_passed_on():
    skirmish, kept = Skirmish(f"{__name__}:Ballast", 8, steps=6), []
    sent, victim = count_urgent_bytes(skirmish), skirmish.simulation.hosts[0].peer

    def weigh_queue(*_):
        long = [
            data for sender, _, data in victim._early._kept.items() if sender == 7 and len(data) > 1 << 16
        ]
        kept.append(sum(map(len, long)))

    skirmish.simulation.observers.append(weigh_queue)
    skirmish.run()
    assert 0 < max(kept) <= MAX_MESSAGE_BYTES
    assert max(sent.values()) < MAX_BLOCK_BYTES
    assert len(victim.network.server._served) < 24


def test_old_blocks_do_not_overtake_the_step():
    totals = []
    for attack in None, "greedy":
        skirmish = Skirmish(attack, 8, steps=40)
        totals.append(count_urgent_bytes(skirmish))
        skirmish.run()
    assert totals[1].total() < 2 * totals[0].total()
