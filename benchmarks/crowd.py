"""How soon a simulated crowd is at work, and what it costs the swarm if the crowd is hostile.

python benchmarks/crowd.py 20 40 --door open --attack swarmgrad.lab.attacks.network:Freeload --hostile 1
"""

from argparse import ArgumentParser
from math import ceil

from swarmgrad.lab.attacks import parts_for
from swarmgrad.lab.simulator import Profile
from swarmgrad.lab.watched import WatchedSwarm
from swarmgrad.protocol import effects as fx


def main():
    parser = ArgumentParser(description=__doc__)
    parser.add_argument("members", type=int)
    parser.add_argument("newcomers", type=int)
    parser.add_argument("--door", choices=["invitation", "open"], default="invitation")
    parser.add_argument("--printed", type=int, default=0, help="invitations in all")
    parser.add_argument("--attack", default="sign-flip")
    parser.add_argument("--hostile", type=float, default=0, help="their share of the newcomers")
    parser.add_argument("--hidden", type=float, default=0, help="the share of the newcomers behind NAT")
    parser.add_argument("--few-train", action="store_true")
    parser.add_argument("--steps", type=int, default=40)
    parser.add_argument("--seed", type=int, default=0)
    given = parser.parse_args()

    rules = {"admission": given.door, "max_invitations": 10_000, "few_train": given.few_train}
    swarm = WatchedSwarm(given.members, seed=given.seed, gradient=0.25, rules=rules)
    numbers = range(given.members, given.members + given.newcomers)
    hostile = numbers[: round(given.hostile * given.newcomers)]
    swarm.checker.hostile = frozenset(hostile)
    swarm.advance(3)
    swarm.feed(swarm.hosts[0], fx.Issued(given.printed))
    calm = swarm.advance(5) / 5
    honest = []
    for number in numbers:
        profile = Profile(0.25, dialable=number in hostile or swarm.random.random() >= given.hidden)
        if number in hostile:
            profile.parts = parts_for(given.attack, first_step=1, settings={}, allies=hostile)
        host = swarm.join(profile, invited=given.door != "open")
        honest += [host] * (number not in hostile)

    ready, working, voting, seconds, gradients = {}, {}, {}, [], 0
    for _ in range(given.steps):
        batches = swarm.checker.view.batches
        seconds.append(swarm.advance(1, seconds=600))
        work = next(block.work for block in reversed(swarm.checker.blocks) if block.work)
        for host in honest:
            if swarm.step_of(host) >= 0:
                waited, me = swarm.step - ready.setdefault(host, swarm.step - 1), host.peer.ctx.me
                if me >= 0 and work.share_of(me):
                    working.setdefault(host, waited)
                if me in swarm.checker.view.grid.voters:
                    voting.setdefault(host, waited)
        members = (host.peer.ctx.me for host in [*swarm.hosts[: given.members], *honest])
        gradients += batches * sum(work.share_of(me) for me in members if me >= 0)

    def nine_tenths(waits):
        needed = ceil(0.9 * len(honest))
        return sorted(waits.values())[needed - 1] if len(waits) >= needed > 0 else f"never ({len(waits)} are)"

    print(
        f"steps until nine tenths work: {nine_tenths(working)}, and vote: {nine_tenths(voting)}; "
        f"goodput: {given.members / calm:.1f} before, {gradients / sum(seconds):.1f} after; "
        f"a step: {calm:.1f} s before, {max(seconds):.1f} s at worst"
    )


if __name__ == "__main__":
    main()
