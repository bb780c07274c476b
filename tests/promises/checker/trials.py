"""Runs with faults and an attacker. Each returns its verdicts, so it serves sound and broken builds alike."""

import random
import time
from collections import Counter
from math import inf
from signal import SIGCONT, SIGKILL, SIGSTOP

from checker import archives, gradients, stores
from checker.history import History
from checker.logs import SEATS, check_logs, same_state
from checker.power import Power
from checker.swarm import Swarm, Table, fault
from checker.verdict import Verdict, broken

SILENCE_S = 20
"""Longer than the 14 s after which the specification says that a silent link closes."""
UNSEATING_S = 85
"""Longer than the seven ticks after which a silent member has lost its seat."""
SGD_RATE = 1e-7
"""So small that the lies, which widen the radius at every step, do not make the run diverge."""
STRIPES = ("[task]", {"floats": 2_200_000}), ("[rules]", {"checkpoint_steps": 16})
"""A checkpoint of three stripes, taken over three steps."""


def judge(swarm: Swarm, *, witnessed: bool = True) -> list[Verdict]:
    history = swarm.history()
    return [
        *check_logs(history),
        *stores.exports(swarm, history),
        *stores.ledgers(swarm, history),
        gradients.counted_once(swarm),
        *(gradients.witnessed(swarm, history) if witnessed else ()),
    ]


def conclude(swarm: Swarm) -> list[Verdict]:
    swarm.finish()
    return [*judge(swarm), stores.report(swarm, swarm.history())]


def conclude_archived(swarm: Swarm) -> list[Verdict]:
    return [*conclude(swarm), *archives.audit(swarm, swarm.history())]


def _paused(history: History, peer: int) -> bool:
    changes = history.lives[peer][-1].of("paused", "unpaused")
    return bool(changes) and changes[-1]["event"] == "paused"


def signals(swarm: Swarm) -> list[Verdict]:
    """One peer freezes and wakes. Then one is killed and two freeze, which leaves no quorum."""
    swarm.start(120, "sign-flip", ("[[peer]]", {"gradient_seconds": 0.05}), fault("restart", 90, 0, 2))
    swarm.wait_for_step(8)
    swarm.strike(SIGSTOP, 1)
    swarm.wait_for_step(swarm.history().last_step + 8)
    swarm.strike(SIGCONT, 1)
    swarm.wait_for_step(swarm.history().last_step + 8)
    swarm.strike(SIGKILL, 2)
    swarm.strike(SIGSTOP, 3, 4)
    swarm.wait_until("a pause", lambda history: all(_paused(history, peer) for peer in (0, 1, 5)))
    shown, status = Verdict("status-says-why"), swarm.status(0)
    shown.expect(
        status["condition"] == "paused" and "reachable" in status["reason"],
        f"without a quorum, the status is {status['condition']!r}: {status['reason']!r}",
    )
    swarm.strike(SIGCONT, 3, 4)
    return [shown, *conclude(swarm)]


def even_partition(swarm: Swarm) -> list[Verdict]:
    """Neither side has a quorum, for long enough that the links close."""
    swarm.start(50, "cry-wolf", fault("partition", 15, 0.03, 0, 1, 2), fault("heal", 15, SILENCE_S))
    return conclude(swarm)


def narrow_partition(swarm: Swarm) -> list[Verdict]:
    """The larger side is one member short of a quorum, with or without the attacker's seat."""
    swarm.start(50, "sign-flip", fault("partition", 20, 0, 4, 5, 6), fault("heal", 20, SILENCE_S))
    return conclude(swarm)


def unsteady_partitions(swarm: Swarm) -> list[Verdict]:
    """One-way partitions of one peer and of three, then flapping ones that begin at any instant of a step."""
    draw = random.Random(0)
    faults = [fault("partition", 5, 0, 0, one_way=True), fault("heal", 5, 3)]
    faults += [fault("partition", 30, 0, 1, 2, 3, one_way=True), fault("heal", 30, 4)]
    for second in range(10):
        side = draw.sample(range(swarm.founders), draw.randint(1, 3))
        faults += [fault("partition", 50, second + draw.random() / 3, *side), fault("heal", 50, second + 0.8)]
    # The pace makes the run outlast its partitions, since a peer that is cut off at the end cannot finish.
    swarm.start(130, "two-blocks", ("[[peer]]", {"gradient_seconds": 0.15}), *faults)
    return conclude(swarm)


def disks(swarm: Swarm) -> list[Verdict]:
    """Empty, old, truncated and corrupted disks, and restarts of one peer and of all."""
    swarm.start(
        130,
        "bad-slice",
        fault("lose-disk", 1, 0, 5),
        fault("copy-disk", 12, 0.02, 1),
        fault("restart", 24, 0.04, 0),
        fault("lose-disk", 38, 0.01, 2),
        fault("restore-disk", 52, 0.03, 1),
        fault("truncate-disk", 66, 0.05, 3),
        fault("corrupt-disk", 80, 0.02, 4),
        fault("restart", 100, 0.04, *range(swarm.founders)),
    )
    return conclude(swarm)


def churn(swarm: Swarm) -> list[Verdict]:
    """Three join, one leaves, and one is away for long enough to lose its seat, as the silent attacker is."""
    swarm.patience_s = inf
    swarm.start(
        130,
        "silent",
        ("[[peer]]", {"gradient_seconds": 0.5}),
        fault("join", 5, 0, 7, 8, 9),
        fault("leave", 15, 0, 3),
        fault("kill", 25, 0.03, 1),
        fault("restart", 25, UNSEATING_S, 1),
    )
    verdicts, seats = conclude(swarm), Verdict("seats")
    changes = {(e["height"], e["peer"], e["event"]) for _, e in swarm.history().of(*SEATS)}
    due = {1: ["unseated", "seated"], 3: ["unseated"], 6: ["unseated"]} | dict.fromkeys(
        (7, 8, 9), ("seated",)
    )
    for peer in range(10):
        seen = [change for _, changed, change in sorted(changes) if changed == peer]
        seats.expect(seen == [*due.get(peer, ())], f"the ledger's changes to peer {peer}'s seat are {seen}")
    return [*verdicts, seats]


def long_steps(swarm: Swarm) -> list[Verdict]:
    """Each step has ticks. Within them one peer leaves and returns, and one loses its disk."""
    faults = fault("leave", 1, 2, 1), fault("restart", 1, 23, 1), fault("lose-disk", 2, 2, 2)
    swarm.start(3, "two-blocks", ("[[peer]]", {"gradient_seconds": 6}), *faults)
    swarm.patience_s, swarm.stall_s = inf, 240  # A step with a failed try takes over a minute.
    verdicts, kept, history = conclude(swarm), Verdict("work-survives"), swarm.history()
    for life in history.each_life():
        blocks, computed = (Counter(e["step"] for e in life.of(kind)) for kind in ("committed", "computed"))
        for step in (step for step in computed if blocks[step - 1] > (step > 1)):
            kept.expect(computed[step] == 1, f"peer {life.peer} computed step {step} again after a tick")
    return [*verdicts, kept]


def _cut_power(
    swarm: Swarm, steps: int, cuts: tuple[int, ...], *tables: Table, kept: float = 0
) -> list[Verdict]:
    power, draw = Power(swarm.folder, kept), random.Random(0)
    for step in cuts:
        swarm.start(steps, "drift", *tables, environment=power.environment)
        swarm.wait_for_step(step)
        time.sleep(draw.random() / 10)
        swarm.kill()
        power.cut([swarm.home(peer) for peer in range(swarm.founders)])
        if broken(verdicts := stores.exports(swarm, swarm.history())):
            return verdicts
    swarm.start(steps, "drift", *tables, environment=power.environment)
    return conclude(swarm)


def power_cuts(swarm: Swarm) -> list[Verdict]:
    """All peers lose power at once, three times. The last two cuts come around a checkpoint."""
    return _cut_power(swarm, 110, (8, 31, 64))


def torn_power_cuts(swarm: Swarm) -> list[Verdict]:
    """Each disk had written half of what was not synced, in any order."""
    return _cut_power(swarm, 110, (8, 31, 64), kept=0.5)


def striped_power_cuts(swarm: Swarm) -> list[Verdict]:
    """Each cut comes while a checkpoint is partly taken or partly written."""
    return _cut_power(swarm, 75, (14, 31, 48, 62), *STRIPES)


def striped_disks(swarm: Swarm) -> list[Verdict]:
    """Peers too far behind for the aggregates fetch a checkpoint in stripes, and one restarts soon after."""
    swarm.start(
        130,
        "false-history",
        *STRIPES,
        fault("copy-disk", 15, 0.02, 1),
        fault("lose-disk", 47, 0, 2),
        fault("restart", 47, 0.7, 2),
        fault("restore-disk", 63, 0.03, 1),
        fault("corrupt-disk", 79, 0.02, 4),
        fault("truncate-disk", 94, 0.05, 3),
        fault("restart", 111, 0.04, *range(swarm.founders)),
    )
    return conclude(swarm)


def slow_machine(swarm: Swarm) -> list[Verdict]:
    """One peer is eight times slower, and restarts, while the attacker signs only updates that it likes."""
    speeds = ("[[peer]]", {"gradient_seconds": 0.1}), ("[[peer]]", {"number": 1, "gradient_seconds": 0.8})
    swarm.start(90, "withhold", *speeds, fault("restart", 40, 0.03, 1), archive=True)
    return conclude_archived(swarm)


def absent_archive(swarm: Swarm) -> list[Verdict]:
    """One archive is away for so long that it catches up by a checkpoint."""
    faults = fault("kill", 5, 0.03, 1), fault("restart", 50, 0, 1)
    swarm.start(110, "false-history", ("[[peer]]", {"gradient_seconds": 0.05}), *faults, archive=True)
    return conclude_archived(swarm)


def local_steps(swarm: Swarm) -> list[Verdict]:
    """In a run of rounds no lie may count at all, not even the first."""
    _start_archived(swarm, "sign-flip", 7, 40, ("[task]", {"local_steps": 4}))
    return conclude_archived(swarm)


def _start_archived(swarm: Swarm, attack: str, founders: int, steps: int, *tables: Table) -> None:
    swarm.founders = founders
    faults = fault("restart", 3, 0.03, 1), fault("pause", 6, 0.03, 2), fault("resume", 6, 1, 2)
    swarm.start(steps, attack, *tables, *faults, archive=True)


def _archived(swarm: Swarm, attack: str, founders: int = 8, steps: int = 40) -> list[Verdict]:
    _start_archived(swarm, attack, founders, steps)
    return conclude_archived(swarm)


def quiet(swarm: Swarm) -> list[Verdict]:
    """For a build that brings its own faults."""
    swarm.start(24, "allies:Bystander", archive=True)
    return conclude_archived(swarm)


def quiet_pair(swarm: Swarm) -> list[Verdict]:
    """Two of 14 are hostile, so two signers are too few."""
    swarm.founders = 14
    return quiet(swarm)


def wrong_slices(swarm: Swarm) -> list[Verdict]:
    return _archived(swarm, "bad-slice")


def few_wrong_slices(swarm: Swarm) -> list[Verdict]:
    """For a build in which the liar stays, and slows every step."""
    return _archived(swarm, "bad-slice", steps=16)


def allied_pair(swarm: Swarm) -> list[Verdict]:
    """Two allies sign the same false slices."""
    return _archived(swarm, "bad-slice", founders=14)


def biding_allies(swarm: Swarm) -> list[Verdict]:
    """Among 40 the ring is shuffled, and six allies lie wherever they alone could certify a result."""
    swarm.patience_s = inf  # Forty peers go at the machine's pace, so only a stall shows a hang.
    return _archived(swarm, "bide", founders=40, steps=72)


def wrong_gradients(swarm: Swarm) -> list[Verdict]:
    return _archived(swarm, "sign-flip")


def false_accusations(swarm: Swarm) -> list[Verdict]:
    return _archived(swarm, "cry-wolf")


def forged_evidence(swarm: Swarm) -> list[Verdict]:
    """The attacker signs nothing false itself, so it goes on framing the honest for the whole run."""
    return _archived(swarm, "forger")


def storm(swarm: Swarm) -> list[Verdict]:
    """Three forge evidence at once, and sign one false root together."""
    return _archived(swarm, "cry-wolf", founders=20)


def uneven_crews(swarm: Swarm) -> list[Verdict]:
    """Seven peers leave one over, and the attacker is in the crew that can do without it."""
    return _archived(swarm, "sign-flip", founders=7)


def captured_crews(swarm: Swarm, attack: str = "allies:Giant", *, rounds: bool = False) -> list[Verdict]:
    """Each member is a crew by itself, so enormous lies count, and only the radius is left to bound them."""
    rules = "[rules]", {"hostile_percent": 0, "least_signers": 1}
    plain = {"name": "sgd", "learning_rate": SGD_RATE, "momentum": 0, "weight_decay": 0}
    optimizer = "[optimizer]", plain | {"warmup_steps": 0, "final_rate_share": 1}
    _start_archived(swarm, attack, 7, 40, rules, optimizer, ("[task]", {"local_steps": 4 if rounds else 1}))
    swarm.finish()
    history = swarm.history()
    audited = {verdict.promise: verdict for verdict in archives.audit(swarm, history)}
    counted = Verdict("lies-count")
    lies = audited["signs-its-gradient" if attack == "allies:Giant" else "slice-audit"].breaches
    counted.expect(lies, "no lie got past the crews")
    # The outer step of rounds has momentum, so there a move does not show one step's aggregate.
    moves = [] if rounds else [archives.moves(swarm, history, SGD_RATE)]
    return [
        same_state(history),
        *stores.exports(swarm, history),
        *moves,
        audited["shift"],
        audited["radius"],
        counted,
    ]
