"""The built-in attacks by name."""

from swarmgrad.lab.attacks import accusers, gradients, network, poison, roles
from swarmgrad.lab.attacks.base import Attack

BUILT_IN: dict[str, type[Attack]] = {
    "sign-flip": gradients.SignFlip,
    "label-flip": poison.LabelFlip,
    "constant": gradients.Constant,
    "stale": gradients.Stale,
    "little-is-enough": gradients.LittleIsEnough,
    "inner-product": gradients.InnerProduct,
    "mimic": gradients.Mimic,
    "drift": gradients.Drift,
    "imprecise": gradients.Imprecise,
    "backdoor": poison.Backdoor,
    "not-finite": gradients.NotFinite,
    "garbage": gradients.Garbage,
    "wrong-length": gradients.WrongLength,
    "bad-tile": roles.BadTile,
    "bad-slice": roles.BadSlice,
    "cry-wolf": accusers.CryWolf,
    "silent": network.Silent,
}
