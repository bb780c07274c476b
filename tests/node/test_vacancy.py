"""A new peer takes no folder in which it could replace its owner's files."""

import pytest

from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.settings import Settings
from swarmgrad.node.succession.swap import vacant


def filled(folder, *names):
    for name in names:
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text('{"theme": "dark"}')
    return Home(folder)


@pytest.mark.parametrize("with_key", [False, True])
@pytest.mark.parametrize("name", ["files/thesis.txt", "settings.json", "shards/train-0.tar", "usage.json"])
def test_a_folder_with_its_owners_files_is_refused(tmp_path, name, with_key):
    home = filled(tmp_path, name)
    if with_key:
        home.create_identity()
    with pytest.raises(UserError, match=f"such as '{name.partition('/')[0]}'.*new or empty"), vacant(home):
        pass


def test_what_an_interrupted_founding_or_a_fresh_volume_leaves_is_accepted(tmp_path):
    home = filled(tmp_path, f"shards/{'0' * 64}", "shards/drafts/0", "lost+found/1", ".DS_Store", "peer.log")
    key = home.create_identity().key
    with vacant(home):
        assert home.identity().key == key


def test_a_peers_folder_that_has_lost_its_run_file_is_accepted(tmp_path):
    home = filled(tmp_path, "files/rows.txt", "events.jsonl")
    home.save_settings(Settings(address="127.0.0.1:1"))
    with vacant(home):
        assert home.settings().address


@pytest.mark.parametrize("text", ["{}", '{"name": "resnet", "device": "cuda"}'])
def test_an_owners_settings_do_not_pass_for_a_peers(tmp_path, text):
    (home := Home(tmp_path)).settings_file.write_text(text)
    with pytest.raises(UserError, match=r"such as 'settings\.json'"), vacant(home):
        pass
