"""A flipped bit in the key file mostly gives another valid key, which the run would take for a stranger's."""

from swarmgrad.crypto.keys import Identity
from swarmgrad.node.home import Home
from swarmgrad.node.marks import is_marked_for
from swarmgrad.terminal import say

_DIGITS = "0123456789abcdef"


def mend_key(home: Home) -> None:
    """The inner mark has a hash of the true key, so a seed with one wrong digit can be put right."""
    if not (home.key_file.exists() and home.run_file.exists()):
        return
    if not (is_true := is_marked_for(home)) or is_true(home.identity().key):
        return
    seed = home.identity().seed.hex()
    for other in (seed[:at] + digit + seed[at + 1 :] for at in range(len(seed)) for digit in _DIGITS):
        if is_true(Identity(bytes.fromhex(other)).key):
            home.save_key(bytes.fromhex(other))
            say(f"One digit of {home.key_file} was damaged, and has been put right. Check the disk.")
            return
