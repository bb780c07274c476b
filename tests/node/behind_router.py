"""A home, its router and a far peer, in network namespaces that reach nothing else. Run it as the router:

unshare -rn python behind_router.py
"""

import asyncio
import json
import socket
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

from swarmgrad.crypto.keys import Identity
from swarmgrad.node.net import addresses
from swarmgrad.node.net.transport import Transport

ROUTER, FAR, ADMIN_PORT, PEER_PORT = "11.0.0.1", "11.0.0.2", 8080, 7433
FAR_PEER = Identity(bytes(32))


class Caller:
    def __init__(self, identity):
        self.outcomes = asyncio.Queue()
        self.transport = Transport(identity, bytes(32), self)

    def link_up(self, key):
        self.outcomes.put_nowait("linked")

    def dial_failed(self, key, reason):
        self.outcomes.put_nowait(reason.cause.name)

    def link_down(self, key):
        pass

    def limits(self, key):
        return 0, 0

    def is_member(self, key):
        return True


def ip(*commands):
    for command in commands:
        subprocess.run(["ip", *command.split()], check=True)


def plug_in(own, gateway):
    print(flush=True)
    input()
    ip(f"addr add {own}/24 dev wire", "link set wire up", f"route add default via {gateway}")


async def far():
    await Caller(FAR_PEER).transport.listen(FAR, PEER_PORT)
    print(flush=True)
    await asyncio.to_thread(sys.stdin.read)


async def home():
    caller, loop = Caller(Identity(bytes([1]) * 32)), asyncio.get_running_loop()

    async def dial(key, address):
        caller.transport.want({key: address})
        return await caller.outcomes.get()

    addresses.REPORTS_DUE_S = 60
    found = {"at first": await dial(b"\xff" * 32, f"{ROUTER}:{ADMIN_PORT}")}
    found["beyond"] = await dial(FAR_PEER.key, f"{FAR}:{PEER_PORT}")
    # This router translates no addresses, so the far peer's report is put in by hand.
    addresses.REPORTS_DUE_S, loop.seen_as[FAR_PEER.key] = 0, addresses.ip_address(ROUTER)
    found["later"] = await dial(b"\xfe" * 32, f"{ROUTER}:{ADMIN_PORT}")
    print(json.dumps(found), flush=True)


def router():
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    with ExitStack() as stack:
        admin = stack.enter_context(socket.create_server(("", ADMIN_PORT)))
        for role, own in ("far", ROUTER), ("home", "192.168.1.1"):
            command = ["unshare", "-n", sys.executable, __file__, role]
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
            machine = stack.enter_context(subprocess.Popen(command, **pipes))
            machine.stdout.readline()
            ip(f"link add name {role}0 type veth peer name wire netns {machine.pid}")
            ip(f"addr add {own}/24 dev {role}0", f"link set {role}0 up")
            print(file=machine.stdin, flush=True)
            said = machine.stdout.readline()
        admin.setblocking(False)
        try:
            calls = len([admin.accept()])
        except BlockingIOError:
            calls = 0
    print(json.dumps(json.loads(said) | {"calls": calls}))


if __name__ == "__main__":
    if sys.argv[1:]:
        plug_in(*{"far": (FAR, ROUTER), "home": ("192.168.1.2", "192.168.1.1")}[sys.argv[1]])
        addresses.runner("internet").run(globals()[sys.argv[1]]())
    else:
        router()
