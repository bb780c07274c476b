"""Write a scenario file that puts each peer on its own home link.

    python benchmarks/home_links.py --peers 32 --output links.toml

The swarm and its rivals (reference.py) read the same file, so they are compared on the same links.
"""

import argparse
import random
from pathlib import Path

from launching import table

RATE_MBIT = (20, 100)
# Added to what a peer sends. A round trip pays it at both ends, which makes 100 to 200 ms.
DELAY_MS = (50, 100)


def scenario(peers: int, seed: int) -> str:
    """Return the TOML text. With one seed, a smaller swarm is a prefix of a larger one."""
    draws = random.Random(seed)
    entries = []
    for number in range(peers):
        rate_mbit = round(draws.uniform(*RATE_MBIT), 1)
        delay_ms = round(draws.uniform(*DELAY_MS), 1)
        rates = {"upload_mbit": rate_mbit, "download_mbit": rate_mbit}
        entries.append(table("peer", number=number, **rates, delay_ms=delay_ms))
    return "\n".join(entries)


def main() -> None:
    parser = argparse.ArgumentParser(description="Write a scenario file of uneven home links.")
    parser.add_argument("--peers", type=int, required=True)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--output", type=Path, help="default: standard output")
    options = parser.parse_args()
    if options.peers < 1:
        parser.error("--peers must be at least 1")
    text = scenario(options.peers, options.seed)
    if options.output:
        options.output.write_text(text, encoding="utf-8")
    else:
        print(text, end="")


if __name__ == "__main__":
    main()
