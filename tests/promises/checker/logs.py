"""The promises that the honest peers' logs alone can break. Clocks count only beyond the skew."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

from checker.history import HOLDING, History, Life
from checker.verdict import Verdict

ENTERING = ("joined", "promoted", "readmitted")
EXITING = ("left", "banned", "evicted")
NOTICE_BLOCKS = 3
"""A change of members takes effect up to this many blocks after the one that records it."""
ROSTER_BLOCKS, PEERS_PER_ROSTER_BLOCK = 14, 16
"""A large swarm fixes its list of members earlier still: see docs/specification.md."""
ROLL_CALL_BLOCKS = 12
"""A layout waits so long for its voters' answers, and no other is dealt meanwhile."""


class Roll:
    """Who the members were at each height."""

    def __init__(self, history: History) -> None:
        self.founders = history.founders
        on_probation = {event["peer"] for _, event in history.of("promoted")}
        self.changes = sorted(
            {
                (event["height"], event["peer"], event["event"] in ENTERING)
                for _, event in history.of(*ENTERING, *EXITING)
                if event["event"] != "joined" or event["peer"] not in on_probation
            }
        )
        self.gone_for_good = {
            (event["height"], event["peer"])
            for _, event in history.of("left", "banned", "expired")
            if event["event"] != "left" or event.get("reason")
        }
        self.arrivals = {
            peer: at for at, peer, enters in reversed(self.changes) if enters and peer >= self.founders
        }
        self.votes = {
            peer: set().union(*(_votes(life, phase) for life in lives for phase in ("prevote", "precommit")))
            for peer, lives in history.lives.items()
        }

    def after(self, height: int) -> set[int]:
        members = set(range(self.founders))
        for at, peer, enters in self.changes:
            if at <= height:
                members = members | {peer} if enters else members - {peer}
        return members

    def with_reserves(self, height: int) -> set[int]:
        """The latest absentees keep as many seats as the floor lacks, and vote when they are back."""
        present = self.after(height)
        gone = {peer for at, peer in self.gone_for_good if at <= height}
        since = {peer: at for at, peer, _ in self.changes if at <= height and peer not in present | gone}
        hostile = (len(present) + len(since)) * 15 // 100
        floor = 3 * (hostile + -(-hostile // 6)) + 1
        return present.union(sorted(since, key=lambda peer: -since[peer])[: max(0, floor - len(present))])

    def around(self, height: int) -> list[set[int]]:
        most = self.founders + len({peer for _, peer, _ in self.changes if peer >= self.founders})
        notice = NOTICE_BLOCKS + min(ROSTER_BLOCKS, most // PEERS_PER_ROSTER_BLOCK)
        heights = range(height - 1, height - notice - 2, -1)
        lists = [*map(self.after, heights), *map(self.with_reserves, heights)]
        lists += [members | self._still_seated(height, notice) for members in lists]
        return [members - waiting for waiting in self._unseated(height, notice) for members in lists]

    def _still_seated(self, height: int, notice: int) -> set[int]:
        """A leaver may wait as long for a layout as a newcomer. It counts only if its log has that vote."""
        since = height - 2 * (notice + ROLL_CALL_BLOCKS)
        leavers = {peer for at, peer, enters in self.changes if since < at < height and not enters}
        return {peer for peer in leavers if height in self.votes.get(peer, ())}

    def _unseated(self, height: int, notice: int) -> Iterator[set[int]]:
        """Newcomers may wait for a pending layout, and then for their own. They are seated in order."""
        waiting: set[int] = set()
        yield waiting
        for since in range(height - 1, height - 2 * (notice + ROLL_CALL_BLOCKS), -1):
            arrived = {peer for peer, at in self.arrivals.items() if at == since}
            if any(voted <= height for peer in arrived for voted in self.votes.get(peer, ())):
                return
            if arrived:
                yield (waiting := waiting | arrived)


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
        half = len(roll.after(heights.get(step, step)) - history.attackers) // 2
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
    """A lost disk excuses none. The end of a probation is no penalty."""
    verdict = Verdict("no-suspension")
    suspensions = {(event["peer"], event["reason"]) for _, event in history.of("suspended")}
    for peer in history.lives:
        unfair = {reason for suspended, reason in suspensions if suspended == peer} - {"probationer"}
        verdict.expect(not unfair, f"honest peer {peer} was suspended as {sorted(unfair)}")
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
        counts = [
            (sum(peer not in possible or height in possible[peer] for peer in members), len(members))
            for members in roll.around(height)
        ]
        verdict.expect(
            any(3 * votes > 2 * members for votes, members in counts),
            f"block {height} was committed, but at most {counts[0][0]} of {counts[0][1]} members voted",
        )
    return verdict


def pauses(history: History) -> Verdict:
    """A pause says why, and is lifted by the time that the peer finishes."""
    verdict = Verdict("pause-says-why")
    for life in history.each_life():
        for event in life.of("paused"):
            verdict.expect(event.get("reason"), f"peer {life.peer} paused without a reason")
        if (changes := life.of("paused", "unpaused")) and changes[-1]["event"] == "paused":
            later = [event for event in life.of("applied") if event["time"] > changes[-1]["time"] + 5]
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
    for kind in ("accused", "suspended", "evicted"):
        if honest := {event["peer"] for _, event in history.of(kind)} - history.attackers:
            yield f"honest peers {kind}: {sorted(honest)}"
    for reason, count in Counter(event["reason"] for _, event in history.of("paused")).most_common(3):
        yield f"{count} pauses: {reason!r}"
    first = history.earliest("step", *HOLDING)
    gaps = [(end - start, start, step) for (_, start), (step, end) in pairwise(sorted(first.items()))]
    for seconds, start, step in sorted(gaps, reverse=True)[:3]:
        said = {peer for peer, event in history.of("paused") if start <= event["time"] <= start + seconds}
        yield f"step {step} took {seconds:.1f} s from {start:.1f}, and {len(said)} peers logged a pause"
