"""The hub's own library reads an export's card, and no member's name can put anything else in it."""

import pytest

from swarmgrad.tasks.model_card import MOST_LISTED, Contributor, ModelCard

hub = pytest.importorskip("huggingface_hub")


def written(folder, **facts):
    ModelCard("ours", "ab" * 32, 1200, "cd" * 32, **facts).write(folder)
    return hub.ModelCard.load(folder / "README.md")


def test_a_card_has_the_runs_facts_and_the_command_that_checks_them(tmp_path):
    (tmp_path / "adapter_config.json").touch()
    members = [Contributor(0, "", 3), Contributor(1, "Ada", 2000), Contributor(2, "Idle", 0)]
    card = written(tmp_path, loss=1.234, first_loss=3.5, contributors=members, base_model="some/base")
    assert (card.data.library_name, card.data.base_model) == ("peft", "some/base")
    for fact in "ab" * 32, "cd" * 32, "1.23, from 3.5", "swarmgrad verify", "again --step 1200":
        assert fact in card.text
    assert "| 1 | `Ada` | 2,000 |\n| 0 | no name given | 3 |\n" in card.text and "Idle" not in card.text
    assert "each of them is credited" in card.text


def test_names_stay_in_their_cells_and_a_long_list_is_summed_up(tmp_path):
    members = [Contributor(n, "`|\n<a>[x](y)", 1) for n in range(MOST_LISTED + 7)]
    card = written(tmp_path, contributors=members, base_model="a folder\nlicense: mit")
    assert card.data.to_dict() == {"tags": ["swarmgrad"]}
    assert card.text.count("| `__ _a_[x](y)` | 1 |") == MOST_LISTED and "| 7 more | | 7 |" in card.text


def test_a_tasks_own_card_is_kept(tmp_path):
    (tmp_path / "README.md").write_text("Mine.")
    assert written(tmp_path).text == "Mine."
