"""CPU cost of the transport: every peer, in a process of its own, sends to every other, step by step.

python journal/transport.py bulk     # 35 MB each way per peer and step, in 1 MB blobs
python journal/transport.py small    # 150 messages each way, half of them with 15 KB
python journal/transport.py links    # handshake time and memory of 100 links
python journal/transport.py urgent   # how long a vote waits behind bulk data on a home link
"""

import argparse
import asyncio
import multiprocessing
import os
import resource
import statistics
import time
from collections import Counter

import psutil
import uvloop

from swarmgrad.crypto.hashing import Blob
from swarmgrad.crypto.keys import Identity
from swarmgrad.lab.links import EmulatedLink
from swarmgrad.node.memory import keep_freed_memory
from swarmgrad.node.net.transport import Lane, Transport

PEERS = 4
WORKLOADS = {"bulk": ([2**20] * 11 + [2**17], 40), "small": ([0, 15_000] * 25, 400)}
"""The blob sizes that go over each link in a step, and the number of steps."""


class Peer:
    def __init__(self, number, shaper=None):
        self.identity = Identity(number.to_bytes(32))
        self.transport = Transport(self.identity, b"benchmark", self, shaper=shaper)
        self.counts = Counter()
        self.held = []
        self.changed = asyncio.Event()

    async def until(self, condition):
        while not condition():
            self.changed.clear()
            await self.changed.wait()

    def link_up(self, key):
        self.changed.set()

    def link_down(self, key):
        pass

    def dial_failed(self, key, reason):
        pass

    def received(self, key, header, blob):
        self.counts[header] += 1
        self.held.append(blob)
        self.changed.set()

    def limits(self, key):
        return 2**16, 2**26

    def is_member(self, key):
        return True


async def exchange(number, workload, addresses, barrier):
    sizes, steps = WORKLOADS[workload]
    blobs = [Blob.of(os.urandom(size)) if size else None for size in sizes]
    peer = Peer(number)
    addresses[peer.identity.key] = f"127.0.0.1:{await peer.transport.listen('127.0.0.1', 0)}"
    barrier.wait()
    others = {key: address for key, address in addresses.items() if key != peer.identity.key}
    peer.transport.want(others)
    await peer.until(lambda: peer.transport.links == len(others))
    before = resource.getrusage(resource.RUSAGE_SELF)
    for step in range(steps):
        header = step.to_bytes(200)
        for blob in blobs:
            for key in others:
                peer.transport.send(key, header, blob, Lane.STEP if blob else Lane.CONTROL)
            await asyncio.sleep(0)  # Real messages seldom share a write.
        await peer.until(lambda header=header: peer.counts[header] == len(blobs) * len(others))
        peer.held.clear()
    after = resource.getrusage(resource.RUSAGE_SELF)
    await peer.transport.close()
    cpu_s = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
    return cpu_s / steps, (after.ru_minflt - before.ru_minflt) / steps, peer.transport.sent_bytes / steps


def run_peer(default_malloc, *arguments):
    if not default_malloc:
        keep_freed_memory()
    return uvloop.run(exchange(*arguments))


def measure_steps(workload, default_malloc):
    context = multiprocessing.get_context("spawn")
    with context.Manager() as manager, context.Pool(PEERS) as pool:
        shared = manager.dict(), manager.Barrier(PEERS)
        jobs = [(default_malloc, number, workload, *shared) for number in range(PEERS)]
        cpu_s, faults, sent = map(statistics.mean, zip(*pool.starmap(run_peer, jobs), strict=True))
    print(
        f"{cpu_s * 1e3:.1f} ms of CPU per peer and step for {sent / 1e6:.1f} MB each way "
        f"({cpu_s / sent * 1e9:.2f} s/GB, {faults:.0f} page faults)"
    )


async def link_star(centre, others):
    address = f"127.0.0.1:{await centre.transport.listen('127.0.0.1', 0)}"
    for other in others:
        other.transport.want({centre.identity.key: address})
    await centre.until(lambda: centre.transport.links == len(others))


async def measure_links(count=100):
    centre, *others = peers = [Peer(number) for number in range(count + 1)]
    memory, cpu_s = psutil.Process().memory_info().rss, time.process_time()
    await link_star(centre, others)
    cpu_ms = (time.process_time() - cpu_s) * 1e3 / count
    kilobytes = (psutil.Process().memory_info().rss - memory) / 1e3 / count
    print(f"both ends of a link: {cpu_ms:.2f} ms of CPU to open, {kilobytes:.0f} KB")
    await asyncio.gather(*(peer.transport.close() for peer in peers))


async def measure_urgent(upload_mbit, download_mbit, count=8):
    home = Peer(0, EmulatedLink(upload_mbit, None, 0))
    others = [Peer(number + 1, EmulatedLink(None, download_mbit, 0)) for number in range(count)]
    await link_star(home, others)
    for other in others:
        home.transport.send(other.identity.key, b"", Blob.of(bytes(2**26)), Lane.STEP)
    started, waits = time.monotonic(), []
    for number in range(60):
        await asyncio.sleep(0.023)
        other, header, sent_at = others[number % count], b"%d" % number, time.monotonic()
        home.transport.send(other.identity.key, header)
        await other.until(lambda other=other, header=header: other.counts[header])
        waits.append((time.monotonic() - sent_at) * 1e3)
    mbit = home.transport.sent_bytes * 8e-6 / (time.monotonic() - started)
    print(f"at {mbit:.1f} Mbit/s a vote waits {statistics.median(waits):.1f} ms, at most {max(waits):.1f}")
    await asyncio.gather(*(peer.transport.close() for peer in [home, *others]))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=[*WORKLOADS, "links", "urgent"])
    parser.add_argument("--default-malloc", action="store_true", help="do not call keep_freed_memory")
    options = parser.parse_args()
    if options.what in WORKLOADS:
        measure_steps(options.what, options.default_malloc)
    elif options.what == "links":
        uvloop.run(measure_links())
    else:
        print("a capped upload of 20 Mbit/s over 8 links:")
        uvloop.run(measure_urgent(20, None))
        print("no cap, and 8 receivers of 10 Mbit/s, so that data waits in the kernel:")
        uvloop.run(measure_urgent(None, 10))
