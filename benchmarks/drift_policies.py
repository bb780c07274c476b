"""Lies committed per steady liar under rival audit policies, in a Monte Carlo model of the ledger.

    python benchmarks/drift_policies.py --peers 100

Drift is proportional to lies. Colluders pass each other's audits, and as leaders they omit accusations.
`drift.py lies` measures the policies that the protocol has, which checks this model.
"""

import argparse
import random
from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import count
from statistics import mean
from typing import Literal

from swarmgrad.protocol.rules.grid import most_hostile
from swarmgrad.protocol.types.run import Rules

TRIAL_BLOCKS = 2
ALERT_BLOCKS = 8
AIMED_SHARE = 0.5
AIMED_MEMORY = 8


@dataclass(frozen=True)
class Policy:
    share: float = Rules().audit_rate
    alert: bool = False
    """Everybody audits for a few blocks after a conviction, or after an accusation if that can veto."""
    veto: Literal["none", "prompt", "late too"] = "none"
    prompt: float = 0.3
    """The chance that an accusation comes in time to stop its own step, as seen in the simulator."""
    volunteers: float = 0
    """The share of idle peers that audit undrawn once anybody has been convicted."""
    always_bench: bool = False
    """A false accusation switches off the veto and the alert, but the accused still sit out their trials."""
    targets: Literal["independent", "own order", "ward", "rota", "aimed"] = "independent"
    signal: float = 0
    """How many standard deviations a liar's correlation with its last input stands out by."""
    independent: float = 0
    """Beside a schedule, this share of the audits is drawn independently, so that no lie is free."""
    informed: bool = False
    """Allies tell the liar when the schedule will audit it, and it then tells the truth."""


VETO = Policy(alert=True, veto="late too")
CURRENT = replace(VETO, share=0.13, prompt=0.85, volunteers=0.55, always_bench=True)
FULL_BUDGET = replace(CURRENT, share=1 / 7)
MIXED_ROTA = replace(FULL_BUDGET, targets="rota", independent=1 / 8)
POLICIES = {
    "fixed 1/16": Policy(1 / 16),
    "fixed 11.5%": Policy(),
    "+ alert after a conviction": Policy(alert=True),
    "+ veto by a prompt accusation": replace(VETO, veto="prompt"),
    "+ veto by a late one too": VETO,
    "+ idle volunteers after a conviction": replace(VETO, volunteers=0.35),
    "+ benching even when wary": replace(VETO, volunteers=0.35, always_bench=True),
    "always 1/7 (12.5% of compute)": replace(VETO, share=1 / 7),
    "always 25% (idle processors)": replace(VETO, share=0.25),
    "always 100% (idle processors)": replace(VETO, share=1),
    "aimed, strong signal": replace(VETO, targets="aimed", signal=10),
    "aimed, weak signal": replace(VETO, targets="aimed", signal=0.1),
    "aimed, liar cancels its signal": replace(VETO, targets="aimed", signal=-10),
    "each auditor's own secret order": replace(VETO, targets="own order"),
    "public wards, secret timing": replace(VETO, targets="ward"),
    "secret rota with a fixed period": replace(VETO, targets="rota"),
    "current: a leader may withdraw its proposal": CURRENT,
    "current, with 1/7": FULL_BUDGET,
    "current, with 1/7 as public wards": replace(FULL_BUDGET, targets="ward"),
    "current, with 1/7 as a secret rota": replace(FULL_BUDGET, targets="rota"),
    "the rota, with an eighth of its audits independent": MIXED_ROTA,
    "the same, against a liar that learns its turn": replace(MIXED_ROTA, informed=True),
}


def calm_audits(policy: Policy, share: float, peers: int, hostile: int) -> Iterator[bool]:
    """For each step of one liar, whether an honest peer audits it."""
    honest, period = peers - hostile, round(1 / (share * (1 - policy.independent)))
    if policy.targets == "independent":
        while True:
            yield random.random() > (1 - share / (peers - 1)) ** honest
    elif policy.targets == "own order":
        ahead = [random.randrange(1, peers) for _ in range(honest)]
        while True:
            ahead = [left - (random.random() < share) for left in ahead]
            yield 0 in ahead
            ahead = [left or peers - 1 for left in ahead]
    elif policy.targets == "aimed":
        for age in count():
            standing = random.gauss(policy.signal * min(age, AIMED_MEMORY) / AIMED_MEMORY**0.5, 1)
            # The aimed audits go to the peers that stand out most, one each.
            rank = sum(random.gauss(0, 1) > standing for _ in range(peers - 1))
            aimed = rank < AIMED_SHARE * share * peers and random.random() < honest / peers
            yield aimed or random.random() > (1 - (1 - AIMED_SHARE) * share / (peers - 1)) ** honest
    else:
        turn = random.randrange(period)
        for time in count(random.randrange(period)):
            if policy.targets == "ward" and time % period == 0:
                turn = random.randrange(period)
            scheduled = time % period == turn and random.random() < honest / peers
            drawn = random.random() > (1 - policy.independent * share / (peers - 1)) ** honest
            yield drawn or (scheduled and not policy.informed)


def episode(policy: Policy, peers: int, hostile: int, liars: int, *, watched: bool, wary: bool) -> int:
    """The lies that get committed, from `liars` starting together until all are banned."""
    share = policy.share
    extra = share + (1 - share) * policy.volunteers
    audits = [calm_audits(policy, extra if watched else share, peers, hostile) for _ in range(liars)]
    vetoing = policy.veto != "none" and not wary
    benching = vetoing or policy.always_bench
    caught: dict[int, tuple[int, int]] = {}
    """The step that an accusation is about, and the height at which it reaches the leader."""
    filed: dict[int, int] = {}
    lies = step = alert_until = 0
    for height in count():
        gone = {liar for liar, at in filed.items() if benching or height > at + TRIAL_BLOCKS}
        active = [liar for liar in range(liars) if liar not in gone]
        if not active:
            break
        for liar in active:
            alerted = height < alert_until and random.random() > (1 - 1 / (peers - 1)) ** (peers - hostile)
            if (next(audits[liar]) or alerted) and liar not in caught:
                caught[liar] = step, height + (random.random() > policy.prompt)
        banned = sum(height > at + TRIAL_BLOCKS for at in filed.values())
        heard = random.random() > (hostile - banned) / (peers - banned)
        new = [liar for liar, (_, at) in caught.items() if heard and at <= height and liar not in filed]
        filed.update(dict.fromkeys(new, height))
        if policy.alert and ((new and vetoing) or height - TRIAL_BLOCKS in filed.values()):
            alert_until = height + 1 + ALERT_BLOCKS
        if not (vetoing and any(caught[liar][0] >= step - (policy.veto == "late too") for liar in new)):
            lies, step = lies + len(active), step + 1
    return lies


def campaigns(policy: Policy, peers: int) -> dict[str, float]:
    """One draw of the lies per liar, for each way of starting."""
    hostile = most_hostile(peers)

    def lies(liars: int, gone: int = 0, *, watched: bool = False, wary: bool = False) -> float:
        return episode(policy, peers - gone, hostile - gone, liars, watched=watched, wary=wary) / liars

    return {
        "together": lies(hostile),
        "alone": lies(1),
        "in-turn": mean(lies(1, gone, watched=gone > 0) for gone in range(hostile)),
        "sacrifice": lies(hostile - 1, 1, watched=True, wary=True),
        "sacrifice-alone": lies(1, 1, watched=True, wary=True),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--peers", type=int, default=100)
    parser.add_argument("--trials", type=int, default=2000)
    parser.add_argument("--last", type=int, default=len(POLICIES), help="only this many policies")
    args = parser.parse_args()
    random.seed(0)
    for number, (name, policy) in enumerate(list(POLICIES.items())[-args.last :]):
        drawn = [campaigns(policy, args.peers) for _ in range(args.trials)]
        if number == 0:
            print("| Policy |", " | ".join(drawn[0]), "|")
        means = (f"{mean(draw[start] for draw in drawn):.1f}" for start in drawn[0])
        print(f"| {name} |", " | ".join(means), "|", flush=True)


if __name__ == "__main__":
    main()
