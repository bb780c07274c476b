"""What the swarm trains. These names are all that a custom task needs, and none of them imports torch."""

from swarmgrad.tasks.base import Machine, Task, Vector
from swarmgrad.tasks.factory import Setup, script_setup, task_factory, training_script
from swarmgrad.tasks.shards import BatchData

__all__ = [
    "BatchData",
    "Machine",
    "Setup",
    "Task",
    "Vector",
    "script_setup",
    "task_factory",
    "training_script",
]
