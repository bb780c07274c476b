"""The promises that need more than logs: the peers' disks and their archives."""

import json
import re

import numpy as np
from blake3 import blake3
from safetensors import safe_open

from checker.history import HOLDING, History
from checker.swarm import Swarm
from checker.verdict import Verdict
from swarmgrad.lab.records import open_records

ROUNDING = 1 + 1e-4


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
            digest = blake3(tensors.get_tensor("parameters").tobytes()).hexdigest()
        on_disk.expect(step >= applied, f"peer {peer} applied step {applied}, but its disk holds step {step}")
        if step in hashes:
            hashed.expect(digest == hashes[step], f"peer {peer}'s export of step {step} hashes to {digest}")
    return [on_disk, hashed]


def ledgers(swarm: Swarm, history: History) -> list[Verdict]:
    """`verify` accepts every honest disk, and repeats the evidence of each ban on at least one."""
    accepted, evidence = Verdict("verify"), Verdict("ban-evidence")
    confirmed = set()
    for peer, result in swarm.commands(
        {peer: ("verify", swarm.home(peer)) for peer in history.lives}
    ).items():
        accepted.expect(not result.returncode, f"peer {peer}: {result.stderr.strip()[-300:]}")
        if not result.returncode:
            found = re.findall(r"^Peer (\d+) was banned .*?\): (?:recomputed|checked)", result.stdout, re.M)
            confirmed |= set(map(int, found))
    for peer in sorted({event["peer"] for _, event in history.of("banned")}):
        evidence.expect(peer in confirmed, f"no honest peer's disk proves the ban of peer {peer}")
    return [accepted, evidence]


def archives(swarm: Swarm, history: History) -> list[Verdict]:
    """No committed tile is wrong, and each slice is within the radius of its honest inputs' clipped mean."""
    tiles, shift = Verdict("tile-audit"), Verdict("shift")
    radii = {event["step"]: event["radius"] for _, event in history.of(*HOLDING)}
    with open_records(swarm.directory) as records:
        for step in records.steps():
            radius = radii[step.step]
            for part in step.slices:
                where = f"step {step.step}, slice {part.column}"
                for tile in part.tiles:
                    tiles.expect(tile.sound, f"{where} holds a wrong tile by peer {tile.owner}")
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
