"""The promises that the honest peers' logs alone can break. Clocks count only beyond the skew."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise
from math import inf

from checker.history import HOLDING, Event, History, Life
from checker.verdict import Verdict

SEATS = ("seated", "unseated")


class Roll:
    """Who had a seat at each height."""

    def __init__(self, history: History) -> None:
        self.founders = history.founders
        self.changes = sorted({(e["height"], e["peer"], e["event"]) for _, e in history.of(*SEATS)})

    def voters(self, height: int) -> set[int]:
        seated = set(range(self.founders))
        for at, peer, change in self.changes:
            if at < height:
                seated = seated | {peer} if change == "seated" else seated - {peer}
        return seated


def same_state(history: History) -> Verdict:
    """Every honest peer, in every life, has the same state at a step and the same ledger at a height."""
    verdict = Verdict("same-state")
    told: dict[str, dict[object, set[int]]] = defaultdict(lambda: defaultdict(set))
    for peer, event in history.of(*HOLDING):
        told[f"step {event['step']}"][event["state_hash"], event["radius"]].add(peer)
    for peer, event in history.of("committed"):
        told[f"the step of block {event['height']}"][event["step"]].add(peer)
    for subject, versions in told.items():
        verdict.expect(len(versions) == 1, f"honest peers disagree on {subject}: {dict(versions)}")
    for peer, event in history.of("diverged"):
        verdict.expect(False, f"peer {peer} diverged from the published hash at step {event['step']}")
    for life in history.each_life():
        for before, after in pairwise(life.of(*HOLDING, "loaded")):
            if after["event"] != "loaded":
                verdict.expect(
                    after["step"] == before["step"] + 1,
                    f"peer {life.peer} went from step {before['step']} to step {after['step']}",
                )
    return verdict


def _abandoned_plans(history: History) -> list[float]:
    """When each plan was fixed that did not become its step, the earliest first."""
    plans: dict[int, dict[int, float]] = defaultdict(dict)
    for life in history.each_life():
        for block, plan in pairwise(life.of("committed", "planned")):
            if (block["event"], plan["event"]) == ("committed", "planned"):
                times = plans[plan["step"]]
                times[block["height"]] = min(plan["time"], times.get(block["height"], inf))
    applied = history.hashes
    return sorted(
        times[height]
        for step, times in plans.items()
        for height in times
        if step not in applied or height < max(times)
    )


def only_published(notes: list[Event], published: set[str], history: History) -> Verdict:
    """Each gradient is on the parameters of a committed step, or of a plan that the ledger had fixed.

    Members begin their next job while they vote. So each plan that was given up excuses one set of
    parameters, from then on. That no such gradient counts is up to `trains-on-state`.
    """
    verdict, plans, excused = Verdict("only-published"), _abandoned_plans(history), set(published)
    for note in sorted(notes, key=lambda note: note["time"]):
        if note["parameters"] not in excused and plans and plans[0] <= note["time"] + history.skew:
            excused.add(note["parameters"])
            del plans[0]
        verdict.expect(note["parameters"] in excused, f"a gradient on unpublished parameters: {note}")
    return verdict


def _heights(history: History) -> dict[int, int]:
    """The block that committed each step."""
    heights = {0: 0}
    for _, event in history.of("committed"):
        heights[event["step"]] = min(event["height"], heights.get(event["step"], event["height"]))
    return heights


def _saved_times(history: History) -> dict[int, float]:
    """When a majority of the honest members had applied each step. It was saved then at the latest."""
    first: dict[int, dict[int, float]] = defaultdict(dict)
    for peer, event in history.of(*HOLDING):
        first[event["step"]].setdefault(peer, event["time"])
    roll, heights, saved = Roll(history), _heights(history), {}
    for step, times in first.items():
        half = len(roll.voters(heights.get(step, step)) - history.attackers) // 2
        if len(times) > half:
            saved[step] = sorted(times.values())[half]
    return saved


def saved_steps(history: History) -> Verdict:
    """A peer that starts does not resume, contribute or vote before the step that was saved by then."""
    verdict = Verdict("saved-steps")
    times, heights = _saved_times(history), _heights(history)
    for lives in history.lives.values():
        for index, life in enumerate(lives):
            known = [step for step, time in times.items() if time < life.start["time"] - history.skew]
            known += [e["step"] for past in lives[:index] for e in past.of(*HOLDING) if e["step"] in times]
            if not (saved := max(known, default=0)):
                continue
            who = f"peer {life.peer} started after step {saved} was saved, but"
            for event in life.of("resumed"):
                verdict.expect(event["step"] >= saved, f"{who} resumed at step {event['step']}")
            for event in life.of("computed")[:1]:
                verdict.expect(event["step"] > saved, f"{who} contributed to step {event['step']}")
            for height in sorted(_votes(life, "prevote") | _votes(life, "precommit"))[:1]:
                verdict.expect(height > heights.get(saved, 0), f"{who} voted on block {height}")
    return verdict


def durable(history: History) -> Verdict:
    """What a peer said that it applied is in its ledger when it next starts."""
    verdict = Verdict("durable")
    heights = _heights(history)
    for peer, lives in history.lives.items():
        for before, after in pairwise(lives):
            replaced = not history.complete and after.start["height"] == 0
            if peer not in history.damaged and not replaced:
                step = before.highest("step", *HOLDING)
                verdict.expect(
                    after.start["height"] >= heights.get(step, step),
                    f"peer {peer} applied step {step}, then started with {after.start['height']} blocks",
                )
    return verdict


def no_honest_ban(history: History) -> Verdict:
    verdict = Verdict("no-honest-ban")
    banned = {event["peer"]: event for _, event in history.of("banned")}
    for peer in sorted({*range(history.founders), *history.lives, *banned} - history.attackers):
        verdict.expect(peer not in banned, f"honest peer {peer} was banned: {banned.get(peer)}")
    return verdict


def no_honest_suspension(history: History) -> Verdict:
    """A conviction suspends. No trial has a faulty chip, and a lost or damaged disk excuses none."""
    verdict = Verdict("no-suspension")
    convicted = {event["peer"]: event for _, event in history.of("convicted")}
    for peer in history.lives:
        verdict.expect(peer not in convicted, f"honest peer {peer} was convicted: {convicted.get(peer)}")
    return verdict


def _votes(life: Life, phase: str) -> set[int]:
    return {event["height"] for event in life.of("committed") if phase in event.get("marks", {})}


def _possible_votes(history: History, lives: list[Life], decided: dict[int, float]) -> set[int]:
    """The blocks that a peer may have voted for. Wherever its log could have missed a vote, it counts."""
    heights: set[int] = set()
    reached, top = 0, max(decided, default=0)
    for life in lives:
        if not history.complete:
            # The lines between two lives may be lost. An empty disk does not tell how far they went.
            returned = next(iter(life.of("resumed")), {"height": top})["height"]
            heights |= set(range(reached + 1, (life.start["height"] or returned) + 2))
        # A block that was fetched, or never logged, has no marks. It counts if the peer was there in time.
        marked = {event["height"] for event in life.of("committed") if event["marks"]}
        stands = life.of("started", "committed")
        in_time = {
            e["height"] + 1 for e in stands if e["time"] <= decided.get(e["height"] + 1, 0) + history.skew
        }
        heights |= _votes(life, "precommit") | (in_time - marked)
        reached = max(event["height"] for event in stands)
    if not history.complete and not lives[-1].of("finished", "departed"):
        heights |= set(range(reached + 1, top + 1))
    return heights


def two_thirds(history: History) -> Verdict:
    """Each block had over two-thirds of the members to vote for it, even if every attacker did."""
    verdict = Verdict("two-thirds")
    decided, roll = history.earliest("height", "committed"), Roll(history)
    possible = {peer: _possible_votes(history, lives, decided) for peer, lives in history.lives.items()}
    for height in sorted(decided):
        voters = roll.voters(height)
        votes = sum(peer not in possible or height in possible[peer] for peer in voters)
        verdict.expect(
            3 * votes > 2 * len(voters),
            f"block {height} was committed, but at most {votes} of {len(voters)} members voted",
        )
    return verdict


def pauses(history: History) -> Verdict:
    """A pause says why, and is lifted by the time that the peer finishes."""
    verdict = Verdict("pause-says-why")
    for life in history.each_life():
        for event in life.of("paused"):
            verdict.expect(event.get("reason"), f"peer {life.peer} paused without a reason")
        if (changes := life.of("paused", "unpaused")) and changes[-1]["event"] == "paused":
            # A peer that rebuilds its model applies earlier steps again, which is no training.
            since = changes[-1]["time"]
            stood = max((e["step"] for e in life.of("committed") if e["time"] <= since), default=0)
            later = [e for e in life.of("applied") if e["time"] > since + 5 and e["step"] > stood]
            verdict.expect(len(later) < 3, f"peer {life.peer} trains on, but still says that it is paused")
    return verdict


def progress(history: History) -> Verdict:
    """No peer died on its own, and each one that was left running reached the end."""
    verdict = Verdict("progress")
    last = history.last_step
    verdict.expect(last > 0, "no honest peer applied any step")
    errors = [*history.of("failed"), *history.of("mishandled")]
    crashes = history.crashes + [f"peer {peer}: {event['reason']}" for peer, event in errors]
    verdict.expect(not crashes, f"peers crashed: {crashes}")
    for peer, lives in history.lives.items():
        if peer not in history.down and not lives[-1].of("departed"):
            reached = lives[-1].highest("step", *HOLDING, "loaded")
            verdict.expect(
                reached == last and any(life.of("finished") for life in lives),
                f"peer {peer} did not finish: it is at step {reached} of {last}",
            )
    return verdict


def check_logs(history: History) -> list[Verdict]:
    checks = (
        same_state,
        saved_steps,
        durable,
        no_honest_ban,
        no_honest_suspension,
        two_thirds,
        pauses,
        progress,
    )
    return [check(history) for check in checks]


def remarks(history: History) -> Iterator[str]:
    """What the record covers, and what deserves a look although it breaks no promise."""
    lives = list(history.each_life())
    empty = sum(life.start["height"] == 0 for each in history.lives.values() for life in each[1:])
    yield (
        f"{history.last_step} steps, {len(history.lives)} honest peers' logs, "
        f"{len(lives) - len(history.lives)} restarts ({empty} with an empty ledger)"
    )
    if missing := sorted(set(range(history.founders)) - history.attackers - history.lives.keys()):
        yield f"no log of honest peers {missing}: they count as having voted"
    banned = {event["peer"] for _, event in history.of("banned")}
    yield f"{len(banned & history.attackers)} of {len(history.attackers)} attackers banned"
    for kind in ("convicted", "unseated"):
        if honest := {event["peer"] for _, event in history.of(kind)} - history.attackers:
            yield f"honest peers {kind}: {sorted(honest)}"
    for reason, count in Counter(event["reason"] for _, event in history.of("paused")).most_common(3):
        yield f"{count} pauses: {reason!r}"
    first = history.earliest("step", *HOLDING)
    gaps = [(end - start, start, step) for (_, start), (step, end) in pairwise(sorted(first.items()))]
    for seconds, start, step in sorted(gaps, reverse=True)[:3]:
        said = {peer for peer, event in history.of("paused") if start <= event["time"] <= start + seconds}
        yield f"step {step} took {seconds:.1f} s from {start:.1f}, and {len(said)} peers logged a pause"
