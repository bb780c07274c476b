import pytest

from swarmgrad.errors import UserError
from swarmgrad.lab.attacks.skirmish import Skirmish


@pytest.mark.parametrize(
    ("attack", "peers", "settings", "message"),
    [
        ("no-such-attack", 6, {}, "there is no attack"),
        ("", 20, {}, "there is no attack"),
        ("drift", 6, {}, "7 peers or more"),
        (None, 20, {"share": 0.1}, "no attack to take them"),
    ],
)
def test_a_skirmish_in_which_nobody_would_attack_is_an_error(attack, peers, settings, message):
    with pytest.raises(UserError, match=message):
        Skirmish(attack, peers, steps=10, settings=settings)
