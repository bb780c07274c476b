"""Making the most of a conviction or a term."""

from swarmgrad.lab.attacks.base import Attack, Scene
from swarmgrad.protocol.rules.trials import ladder
from swarmgrad.tasks.base import Vector


class SitOut(Attack):
    """Flips its gradient, except under a notice that will end."""

    def gradient(self, honest: Vector, scene: Scene) -> Vector:
        waits = scene.step <= ladder.notice_of(scene.view.state, scene.me) < ladder.FOR_GOOD
        return honest if waits else -honest
