"""The `Core` of a format 7 peer, with its own kind of view."""

from swarmgrad.format7.rules.view import View
from swarmgrad.protocol.core import Core


class Context(Core):
    view: View
