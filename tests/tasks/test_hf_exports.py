"""An export of the `hf` task is the model that was trained, for every loader."""

import json
import shutil
from contextlib import nullcontext
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

torch = pytest.importorskip("torch")
transformers = pytest.importorskip("transformers")
peft = pytest.importorskip("peft")
from safetensors.torch import load_file  # noqa: E402
from tokenizers import Tokenizer, decoders, models, pre_tokenizers  # noqa: E402
from transformers import AutoModelForCausalLM  # noqa: E402

from swarmgrad.errors import UserError  # noqa: E402
from swarmgrad.node.storage.drafts import atomically  # noqa: E402
from swarmgrad.tasks.model_card import ModelCard  # noqa: E402
from swarmgrad.tasks.registry import prepare_task  # noqa: E402

LETTERS = sorted(pre_tokenizers.ByteLevel.alphabet())
END, TURN = 256, 257
TEMPLATE = (
    "{% for m in messages %}{{m.role[0]}}{{m.content}}<turn> {% endfor %}{{'a' * add_generation_prompt}}"
)
SIZES = {"hidden_size": 32, "intermediate_size": 32, "num_hidden_layers": 1, "num_attention_heads": 2}
TOKENS = torch.arange(16)[None]


def tokenizer(folder, *added):
    inner = Tokenizer(models.BPE({symbol: number for number, symbol in enumerate(LETTERS)}, []))
    inner.pre_tokenizer, inner.decoder = pre_tokenizers.ByteLevel(False), decoders.ByteLevel()
    inner.add_special_tokens(["<end>", *added])
    made = transformers.PreTrainedTokenizerFast(
        tokenizer_object=inner, eos_token="<end>", chat_template=TEMPLATE
    )
    made.save_pretrained(folder)
    return str(folder)


def llama(seed=0, **settings):
    torch.manual_seed(seed)
    config = transformers.LlamaConfig(**SIZES | {"vocab_size": 258, "eos_token_id": END} | settings)
    return AutoModelForCausalLM.from_config(config)


def saved(model, folder):
    model.save_pretrained(folder)
    return tokenizer(folder, "<turn>")


@pytest.fixture
def chats(tmp_path):
    answer = {"role": "assistant", "content": "Yes."}
    records = ({"messages": [{"role": "user", "content": f"{n:03}"}, answer]} for n in range(100))
    (path := tmp_path / "chats.jsonl").write_text("\n".join(map(json.dumps, records)))
    return path


@pytest.fixture
def publish(tmp_path, monkeypatch):
    """Puts a model in the hub's offline cache as the newest commit of `somebody/base`."""
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_OFFLINE", True)
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_CACHE", str(tmp_path / "hub"))
    (repository := tmp_path / "hub/models--somebody--base").joinpath("refs").mkdir(parents=True)

    def publish(model, commit):
        saved(model, repository / "snapshots" / commit)
        (repository / "refs/main").write_text(commit)

    return publish


def stirred(task):
    """Parameters that differ from the first, and the model's scores with them."""
    parameters = task.initial() + np.random.default_rng(0).normal(0, 0.1, len(task.initial())).astype("f4")
    with task.model_at(parameters) as model:
        return parameters, model(TOKENS).logits


def as_a_plain_loader_would(folder):
    """It knows nothing of adapters, and ties the head to the embedding whenever the configuration says so."""
    model = AutoModelForCausalLM.from_config(transformers.AutoConfig.from_pretrained(folder))
    assert not model.load_state_dict(load_file(folder / "model.safetensors"), strict=False).unexpected_keys
    return model.eval()


@pytest.mark.parametrize("targets", [[], ["q_proj", "lm_head"], ["embed_tokens"]])
@pytest.mark.parametrize("half", [False, True])
def test_every_loader_gets_the_trained_model_from_a_base_in_a_folder(founder, story, tmp_path, targets, half):
    model = llama(tie_word_embeddings=True)
    base = saved(model.bfloat16() if half else model, tmp_path / "base")
    task = founder.task("hf", story, model=base, context=16, lora={"targets": targets})
    parameters, scores = stirred(task)
    task.export(parameters, tmp_path / "out")
    out = (tmp_path / "out").rename(tmp_path / "moved")
    adapted = peft.PeftModel.from_pretrained(
        AutoModelForCausalLM.from_pretrained(base, dtype=torch.float32), out / "adapter"
    )
    shutil.rmtree(base)
    for loaded in as_a_plain_loader_would(out), AutoModelForCausalLM.from_pretrained(out), adapted:
        torch.testing.assert_close(loaded(TOKENS).logits, scores)


def test_lora_takes_the_names_that_peft_uses(founder, story, tmp_path):
    def spec(**lora):
        return founder.prepare("hf", story, model=base, context=16, lora=lora)

    base = saved(llama(), tmp_path / "base")
    own = spec(rank=2, alpha=4, dropout=0.1, targets=["q_proj"])
    assert own == spec(r=2, lora_alpha=4, lora_dropout=0.1, target_modules=["q_proj"], bias="none")
    assert own != spec() == spec(target_modules="all-linear") == spec(targets=["all-linear"])
    for lora, sentence in [
        ({"r": 2, "rank": 2}, "gives its rank twice"),
        ({"use_dora": True}, "`lora.use_dora` can only be false"),
        ({"modules_to_save": []}, "no setting 'modules_to_save': choose from r, lora_alpha"),
        ({"target_modules": ".*proj"}, "or a list"),
    ]:
        with pytest.raises(UserError, match=sentence):
            spec(**lora)


def test_an_adapter_pins_the_commit_of_its_base(founder, story, tmp_path, publish):
    publish(llama(1), "1" * 40)
    options = {"model": "somebody/base", "context": 16, "lora": {}}
    task = founder.load(spec := founder.prepare("hf", story, **options))
    parameters, scores = stirred(task)
    task.export(parameters, out := tmp_path / "out")
    publish(llama(2), "2" * 40)
    assert not (out / "model.safetensors").exists()
    (out / "tokenizer_config.json").unlink()  # Only the base is under test.
    torch.testing.assert_close(peft.AutoPeftModelForCausalLM.from_pretrained(out)(TOKENS).logits, scores)
    again = founder.prepare("hf", story, **options, revision="1" * 40)
    assert replace(again, shards=again.shards[1:]) == replace(spec, shards=spec.shards[1:])
    ModelCard("a", "00", 1, "00").write(out)
    assert f"only commit `{'1' * 40}`" in (out / "README.md").read_text()
    assert "revision" not in founder.prepare("hf", story, model="somebody/base", context=16).options


def test_a_base_that_is_not_the_newest_is_exported_with_its_adapter(founder, story, tmp_path, publish):
    publish(llama(1), "1" * 40)
    publish(llama(2), "2" * 40)
    task = founder.task("hf", story, model="somebody/base", revision="1" * 40, context=16, lora={})
    parameters, scores = stirred(task)
    task.export(parameters, out := tmp_path / "out")
    torch.testing.assert_close(AutoModelForCausalLM.from_pretrained(out)(TOKENS).logits, scores)


def test_a_run_keeps_its_shards_when_a_newer_base_is_published(founder, story, publish):
    options = {"model": "somebody/base", "revision": "1" * 40, "context": 16, "lora": {}}
    publish(llama(1), "1" * 40)
    earlier = founder.prepare("hf", story, **options)
    publish(llama(2), "2" * 40)
    later = founder.prepare("hf", story, **options)
    assert later != earlier
    for spec in earlier, later:
        assert prepare_task("hf", options, [story], founder.folder, 1, earlier=spec) == spec


def test_a_base_that_would_not_stop_in_time_is_exported_whole(founder, chats, tmp_path, publish):
    (model := llama(eos_token_id=[END, TURN])).generation_config.eos_token_id = END
    publish(model, "1" * 40)
    task = founder.task("hf", chats, model="somebody/base", context=16, lora={})
    task.export(task.initial(), out := tmp_path / "out")
    assert TURN in AutoModelForCausalLM.from_pretrained(out).generation_config.eos_token_id


def test_a_model_that_also_reads_images_keeps_its_processor_but_no_code(founder, story, tmp_path):
    text = SIZES | {"vocab_size": 260, "num_key_value_heads": 1, "head_dim": 16, "eos_token_id": END}
    vision = SIZES | {"image_size": 28, "patch_size": 14}
    config = transformers.Gemma3Config(text_config=text, vision_config=vision, mm_tokens_per_image=4)
    options = {
        "model": saved(transformers.Gemma3ForConditionalGeneration(config), tmp_path / "base"),
        "context": 16,
    }
    bare, settings = founder.prepare("hf", story, **options), {"size": {"height": 28, "width": 28}}
    (tmp_path / "base/preprocessor_config.json").write_text(json.dumps(settings | {"auto_map": {"a": "b"}}))
    task = founder.task("hf", story, **options)
    task.export(task.initial(), tmp_path / "out")
    assert json.loads((tmp_path / "out/preprocessor_config.json").read_text()) == settings
    assert prepare_task("hf", options, [story], founder.folder, 1, earlier=bare) == bare


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({"rope_theta": 5e5}, r"trained with rope_parameters\.rope_theta = 10000"),
        ({"hidden_act": "relu"}, "trained with hidden_act = 'silu', and its configuration now has 'relu'"),
        ("tokenizer", "numbers its tokens otherwise"),
        ("weights", "other weights"),
        ({"attention_dropout": 0.1, "max_position_embeddings": 99}, None),
        ("added token", None),
    ],
)
def test_a_run_goes_on_only_with_the_model_that_it_has_trained(founder, story, tmp_path, change, cause):
    options = {"model": saved(llama(vocab_size=260), base := tmp_path / "base"), "context": 16, "lora": {}}
    earlier = founder.prepare("hf", story, **options)
    saved(llama(int(change == "weights"), vocab_size=260, **change if isinstance(change, dict) else {}), base)
    if change == "added token":
        tokenizer(base, "<turn>", "<new>")
    if change == "tokenizer":
        stored = json.loads((base / "tokenizer.json").read_text())
        numbers = stored["model"]["vocab"]
        numbers["a"], numbers["b"] = numbers["b"], numbers["a"]
        (base / "tokenizer.json").write_text(json.dumps(stored))
    with pytest.raises(UserError, match=cause) if cause else nullcontext():
        assert prepare_task("hf", options, [story], founder.folder, 1, earlier=earlier) != earlier


def test_merging_gives_a_whole_model_as_a_folder_and_as_tensors(founder, story, tmp_path, publish):
    publish(model := llama(), "1" * 40)
    task = founder.task("hf", story, model="somebody/base", context=16, lora={})
    parameters, scores = stirred(task)
    task.merge_adapter()
    task.export(parameters, out := tmp_path / "out")
    torch.testing.assert_close(as_a_plain_loader_would(out)(TOKENS).logits, scores)
    model.load_state_dict({name: torch.tensor(array) for name, array in task.tensors(parameters).items()})
    torch.testing.assert_close(model(TOKENS).logits, scores)


@pytest.mark.parametrize("kind", ["conversations", "rendered", "adapter"])
def test_an_export_stops_at_the_end_of_a_turn(founder, chats, train, tmp_path, publish, kind):
    publish(llama(), "1" * 40)
    options = {"model": "somebody/base", "context": 16, "field": "messages"}
    if kind == "rendered":
        chats.write_text(
            "\n".join(json.dumps({"messages": f"u{n:03}<turn> aYes.<turn> "}) for n in range(100))
        )
    if kind == "adapter":
        options["lora"] = {"targets": ["v_proj", "o_proj", "down_proj", "lm_head"]}
    task = founder.task("hf", chats, **options)
    task.export(train(task, 150, 1e-2), out := tmp_path / "out")
    reader = transformers.AutoTokenizer.from_pretrained(out)
    prompt = reader("u042<turn> a", return_tensors="pt").input_ids
    written = AutoModelForCausalLM.from_pretrained(out).generate(prompt, max_new_tokens=20)
    assert reader.decode(written[0, prompt.shape[1] :]) == "Yes.<turn>"


def as_released(spec):
    """Release 0.4.0 wrote another index, which is the last plain shard."""
    return replace(spec, shards=(*spec.shards[:-1], bytes(32)))


def test_a_released_run_gets_a_new_stop_token_only_if_its_organizer_asks(founder, chats, tmp_path):
    options = {"model": saved(llama(), tmp_path / "base"), "context": 16}
    new = founder.prepare("hf", chats, **options)

    def again(**more):
        return prepare_task("hf", options | more, [chats], founder.folder, 1, earlier=as_released(new))

    with pytest.raises(UserError, match=r"stop at 1 more token, '<turn>'.* read_anew = true"):
        again()
    anew = again(read_anew=True)  # It keeps the repeats in its last batch, as its index says.
    assert replace(anew, shards=(*anew.shards[:-1], new.shards[-1]), dataset=new.dataset) == new
    assert replace(anew.dataset, root=new.dataset.root) == new.dataset


@pytest.mark.parametrize("row", ["resized", "like another", "spare"])
def test_a_token_that_a_frozen_head_cannot_write_is_refused(founder, chats, story, tmp_path, row):
    model = llama(vocab_size=257 if row == "resized" else 259)
    model.resize_token_embeddings(259)
    if row == "like another":
        model.lm_head.weight.data[TURN] = model.lm_head.weight.data[TURN + 1] * 1.01
    options = {"model": saved(model, tmp_path / "base"), "context": 16}
    if row == "spare":
        options |= {
            "model": tokenizer(tmp_path / "base"),
            "tokenizer": tokenizer(tmp_path / "chat", "<turn>"),
        }
    founder.prepare("hf", story, **options, lora={})
    options["field"] = "messages"
    with pytest.raises(UserError, match=r"'<turn>'.*out of `freeze`"):
        founder.prepare("hf", chats, **options, freeze=["lm_head.*"])
    with pytest.raises(UserError, match="'<turn>'") as refusal:
        founder.prepare("hf", chats, **options, lora={})
    advised = json.loads(str(refusal.value).partition("`lora.targets` to ")[2].partition("]")[0] + "]")
    assert {"q_proj", "down_proj", "lm_head"} <= set(advised)
    founder.prepare("hf", chats, **options, lora={"targets": advised})
    founder.prepare("hf", chats, **options)


def test_a_configuration_makes_room_for_a_token_added_to_its_own_tokenizer(founder, chats, tmp_path):
    llama(vocab_size=257).config.save_pretrained(base := tokenizer(tmp_path / "base"))
    longer = tokenizer(tmp_path / "longer", "<turn>")
    task = founder.task("hf", chats, config=base, tokenizer=longer, field="messages", context=16)
    assert task.tensors(task.initial())["lm_head.weight"].shape == (258, 32)


@pytest.mark.parametrize("named", [False, True])
@pytest.mark.parametrize("kind", ["cwm", "modernbert-decoder"])
def test_an_architecture_that_demands_start_and_padding_tokens_trains(founder, story, tmp_path, kind, named):
    config = (
        SIZES | {"model_type": kind} | ({"num_key_value_heads": 2, "head_dim": 16} if kind == "cwm" else {})
    )
    if named:
        numbers = {"vocab_size": 200, "pad_token_id": 5}
        transformers.AutoConfig.for_model(**config, **numbers).save_pretrained(
            config := str(tmp_path / "config")
        )
    task = founder.task("hf", story, config=config, tokenizer=tokenizer(tmp_path / "words"), context=16)
    task.export(task.initial(), out := tmp_path / "out")
    padding = AutoModelForCausalLM.from_pretrained(out).get_input_embeddings().padding_idx
    assert padding == (None if kind == "cwm" else END + 1)  # No token of the data loses its gradient.


def test_an_empty_folder_is_filled_because_it_may_be_a_mounted_volume(tmp_path, monkeypatch):
    (volume := tmp_path / "volume").joinpath("lost+found").mkdir(parents=True)
    identity, moved, rename = volume.stat().st_ino, [], Path.rename
    monkeypatch.setattr(Path, "rename", lambda path, to: moved.append(rename(path, to).name))
    with atomically(volume, last=["config.json"]) as draft:
        draft.mkdir()
        for name in "a", "config.json", "z":
            (draft / name).write_text(name)
        assert list(tmp_path.iterdir()) == [volume]
    assert volume.stat().st_ino == identity and moved[-1] == "config.json"
    assert sorted(path.name for path in volume.iterdir()) == ["a", "config.json", "lost+found", "z"]
