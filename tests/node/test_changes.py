"""What a member is told of a successor's data."""

from msgspec.structs import replace

from swarmgrad.lab.simulator import Profile, Simulation
from swarmgrad.node.succession.changes import changed_settings
from swarmgrad.protocol.types.run import ROOT_BYTES, Dataset


def test_the_data_is_called_new_only_if_what_is_trained_on_differs():
    run, dataset = Simulation([Profile()]).run, Dataset(bytes(ROOT_BYTES), 10, 10, 0)

    def told(before, after):
        old, new = (replace(run, task=replace(run.task, shards=s, dataset=d)) for s, d in (before, after))
        return list(changed_settings(old, new))

    one, other = (bytes(32),), (bytes([1]) * 32,)
    assert told((one, dataset), (one, dataset)) == []
    assert told((one, None), (other, None)) == ["the data is new"]
    assert told((one, dataset), (one, replace(dataset, batches=11))) == ["the data is new"]
    (line,) = told((one, dataset), (other, dataset))
    assert line.startswith("the batches are the same")
