"""The promises that need more than logs: the peers' disks."""

import json
import re

from blake3 import blake3
from safetensors import safe_open

from checker.history import HOLDING, History
from checker.swarm import Swarm
from checker.verdict import Verdict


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
            found = re.findall(
                r"^Peer (\d+) was banned in block \d+: (?:recomputed|checked)", result.stdout, re.M
            )
            confirmed |= set(map(int, found))
        if peer in swarm.archives - history.damaged:
            whole.expect(
                f"Recomputed the state hashes of steps 1 to {history.last_step}." in result.stdout,
                f"peer {peer}'s archive lacks steps: {re.findall('Not recomputed.*', result.stdout)}",
            )
            unproved = re.findall(r"^Peer (\d+) was banned in block \d+: (?!recomputed)", result.stdout, re.M)
            whole.expect(not unproved, f"peer {peer}'s archive cannot repeat the bans of peers {unproved}")
    for peer in sorted({event["peer"] for _, event in history.of("banned")}):
        evidence.expect(peer in confirmed, f"no honest peer's disk proves the ban of peer {peer}")
    return [accepted, evidence, whole]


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
