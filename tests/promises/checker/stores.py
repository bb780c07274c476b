"""The promises that need more than logs: the peers' disks and their archives."""

import json
import re
from itertools import pairwise
from math import sqrt

import numpy as np
from blake3 import blake3
from safetensors import safe_open

from checker.history import HOLDING, History
from checker.swarm import Swarm
from checker.verdict import Verdict
from swarmgrad.lab.records import open_records

ROUNDING = 1 + 1e-4
RADIUS_FACTOR, RADIUS_FLOOR, RADIUS_CAP = 1.25, 1e-9, 100


def exports(swarm: Swarm, history: History) -> list[Verdict]:
    """Each disk yields, with no help, the last step that its peer applied and the hash that all logged."""
    on_disk, hashed = Verdict("on-disk"), Verdict("export")
    hashes = history.hashes
    files = {peer: swarm.folder / f"export-{peer}.safetensors" for peer in history.lives}
    results = swarm.commands({peer: ("export", swarm.home(peer), file) for peer, file in files.items()})
    for peer, result in results.items():
        applied = history.lives[peer][-1].highest("step", *HOLDING)
        if result.returncode:
            on_disk.expect(not applied, f"peer {peer} applied step {applied}, but: {result.stderr.strip()}")
            continue
        with safe_open(files[peer], "np") as tensors:
            step = int(tensors.metadata()["step"])
            # A model's tensors are not in the order of its vector, so only a bare vector can be hashed.
            bare = tensors.keys() == ["parameters"]
            digest = bare and blake3(tensors.get_tensor("parameters").tobytes()).hexdigest()
        on_disk.expect(step >= applied, f"peer {peer} applied step {applied}, but its disk holds step {step}")
        if digest and step in hashes:
            hashed.expect(digest == hashes[step], f"peer {peer}'s export of step {step} hashes to {digest}")
    return [on_disk, hashed]


def ledgers(swarm: Swarm, history: History) -> list[Verdict]:
    """`verify` accepts each honest disk, repeats every ban on at least one, and all of it on an archive."""
    accepted, evidence, whole = Verdict("verify"), Verdict("ban-evidence"), Verdict("archive")
    confirmed = set()
    for peer, result in swarm.commands(
        {peer: ("verify", swarm.home(peer)) for peer in history.lives}
    ).items():
        accepted.expect(not result.returncode, f"peer {peer}: {result.stderr.strip()[-300:]}")
        if not result.returncode:
            found = re.findall(r"^Peer (\d+) was banned .*?\): (?:recomputed|checked)", result.stdout, re.M)
            confirmed |= set(map(int, found))
        if peer in swarm.archives - history.damaged:
            whole.expect(
                f"Recomputed the state hashes of steps 1 to {history.last_step}." in result.stdout,
                f"peer {peer}'s archive lacks steps: {re.findall('Not recomputed.*', result.stdout)}",
            )
            unproved = re.findall(r"^Peer (\d+) was banned .*does not hold the exhibits", result.stdout, re.M)
            whole.expect(not unproved, f"peer {peer}'s archive lacks the exhibits against peers {unproved}")
    for peer in sorted({event["peer"] for _, event in history.of("banned")}):
        evidence.expect(peer in confirmed, f"no honest peer's disk proves the ban of peer {peer}")
    return [accepted, evidence, whole]


def archives(swarm: Swarm, history: History) -> list[Verdict]:
    """No wrong tile is committed, and no slice is shifted by over the radius."""
    tiles, shift = Verdict("tile-audit"), Verdict("shift")
    widest = {event["step"]: event["radius"] for _, event in history.of(*HOLDING)}
    with open_records(swarm.directory) as records:
        for step in records.steps():
            shift.expect(max(step.radii) == widest[step.step], f"step {step.step} logged another radius")
            for part, radius in zip(step.slices, step.radii, strict=True):
                where = f"step {step.step}, slice {part.column}"
                for tile in part.tiles:
                    tiles.expect(tile.sound, f"{where} holds a wrong tile by peer {tile.owner}")
                if not part.tiles:  # Few have trained, and the committee has done the owners' work.
                    packed = [given.packed for given in part.inputs]
                    made = step.codec.slice(
                        part.column, packed, [1] * len(packed), step.view.reaches[part.column],
                        part.result.recipe, part.carry, divisor=step.view.divisor(len(packed)), parts="input",
                    )  # fmt: skip
                    tiles.expect(made.data == part.packed, f"{where} is not what its inputs give")
                used = step.codec.take(part.column, step.aggregate).astype(np.float64)
                honest = [given.values for given in part.inputs if given.peer not in history.attackers]
                mean = np.mean(honest, axis=0, dtype=np.float64)
                mean *= min(1, radius / 2 / np.linalg.norm(mean))
                length, distance = np.linalg.norm(used) / radius, np.linalg.norm(used - mean) / radius
                shift.expect(
                    length <= ROUNDING / 2 and distance <= ROUNDING,
                    f"{where} is {length:.2f} radii long, and {distance:.2f} from the honest result",
                )
    return [tiles, shift]


def limits(swarm: Swarm, history: History) -> list[Verdict]:
    """The radius keeps to its bounds, and each slice is mostly of honest inputs, with none of the banned.

    Where few train, *every* input must also be one that an honest peer has computed.
    """
    bounded, mixed = Verdict("radius"), Verdict("contributors")
    bans = {event["peer"]: event["height"] for _, event in history.of("banned")}
    repeated = {(event["step"], event["peer"], event["root"]) for _, event in history.of("checked")}
    radii = []
    with open_records(swarm.directory) as records:
        for step in records.steps():
            radii.append(np.array(step.radii) * sqrt(len(step.slices)))
            banned = {peer for peer, height in bans.items() if height < step.view.height}
            for part in step.slices:
                peers = [given.peer for given in part.inputs]
                hostile = history.attackers.intersection(peers)
                honest = len(peers) > 2 * len(hostile)
                if step.view.few_train:
                    theirs = {(g.peer, g.statement.root[:8].hex()) for g in part.inputs if g.peer in hostile}
                    honest &= all((step.step, *made) in repeated for made in theirs)
                    honest &= 3 * len(peers) > min(step.view.places, len(step.view.grid.voters))
                mixed.expect(
                    honest and len(set(peers)) == len(peers) and not hostile & banned,
                    f"step {step.step}, slice {part.column} has the inputs of {peers}",
                )
    for step, (before, radius) in enumerate(pairwise(radii), 2):
        if len(radius) == len(before):
            steady = np.maximum(radius / before, before / radius).max() <= RADIUS_FACTOR * ROUNDING
        else:  # Any new slice may hold what made an old one the widest.
            widest = before.max() * max(1, sqrt(len(radius) / len(before)))
            steady = before.min() / RADIUS_FACTOR <= radius.min() * ROUNDING
            steady &= radius.max() <= widest * RADIUS_FACTOR * ROUNDING
        shares = radius / radii[0][0]
        within = shares.min() >= RADIUS_FLOOR / ROUNDING and shares.max() <= RADIUS_CAP * ROUNDING
        bounded.expect(steady and within, f"the radius went from {before} to {radius} at step {step}")
    return [bounded, mixed]


def report(swarm: Swarm, history: History) -> Verdict:
    verdict = Verdict("report")
    path = swarm.directory / "report.json"
    told = json.loads(path.read_text()) if path.exists() else {}
    seen = {
        "steps": history.last_step,
        "attackers": sorted(history.attackers),
        "banned": sorted({event["peer"] for _, event in history.of("banned")}),
        "violations": [],
    }
    for key, value in seen.items():
        verdict.expect(told.get(key) == value, f"the report's {key} is {told.get(key)}, not {value}")
    return verdict
