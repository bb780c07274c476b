"""A real peer tells a settings file from its own cache, also if an earlier build did without that file."""

import pytest

TASK = """
import pathlib
import numpy as np
from swarmgrad.tasks import Task, task_factory

file = pathlib.Path(__file__).with_name("settings")

class Bowl(Task):
    def initial(self):
        return np.ones(5, np.float32)
    def gradient(self, parameters, seed, share):
        return parameters * 2
    def loss(self, parameters):
        return 1.0

@task_factory
def make(setup):
    file.exists() and file.read_text()
    return Bowl()
"""
REFUSAL = "differs from the founder's"


class Unnoticed(Exception):
    pass


@pytest.fixture
def settings(collective):
    """The founder's file, without which the peer has built its task once."""
    (collective.folder / "late.py").write_text(TASK)
    (file := collective.folder / "settings").write_text("the founder's")
    collective.found(task={"name": "late:make"})
    file.unlink()
    is_turned_away(collective.join("organizer"), "built with the file 'settings'")
    return file


def is_turned_away(peer, refusal=REFUSAL):
    peer.until(lambda: refusal in peer.output or len(peer.events("applied")) > 30)
    if refusal not in peer.output:
        raise Unnoticed


def test_the_founders_version_is_compared_again_once_it_is_there(collective, settings):
    settings.write_text("the founder's")
    (peer := collective.join("organizer")).advances()
    peer.leave()
    settings.write_text("edited")
    is_turned_away(collective.join("organizer"))


def test_another_version_is_refused(collective, settings):
    settings.write_text("another")
    is_turned_away(collective.join("organizer"))
