import shutil

import msgspec
import numpy as np
import pytest

from swarmgrad.crypto.keys import Identity
from swarmgrad.errors import Inexact, UserError
from swarmgrad.node.setup.founding import Charter, found
from swarmgrad.numeric.specs import OptimizerSpec
from swarmgrad.protocol.types.signing import member_of
from swarmgrad.tasks.founding.calibrate import calibrate, self_test
from swarmgrad.tasks.registry import default_optimizer

torch = pytest.importorskip("torch")
transformers = pytest.importorskip("transformers")


def tiny_config(family, vocabulary):
    sizes = {"num_hidden_layers": 2, "num_attention_heads": 2, "max_position_embeddings": 32}
    sizes |= {"vocab_size": vocabulary, "bos_token_id": 0, "eos_token_id": 0}
    if family == "bert":
        return transformers.BertConfig(hidden_size=32, intermediate_size=64, **sizes)
    if family == "mixtral":
        return transformers.MixtralConfig(
            hidden_size=32, intermediate_size=64, num_key_value_heads=2, **sizes
        )
    if family == "llama":
        return transformers.LlamaConfig(hidden_size=32, intermediate_size=64, **sizes)
    return transformers.GPT2Config(hidden_size=224, **sizes)  # Its weights span two shards.


@pytest.fixture
def folder(request, tmp_path, story):
    from tokenizers import ByteLevelBPETokenizer, Tokenizer

    trainer = ByteLevelBPETokenizer()
    trainer.train([str(story)], vocab_size=300, special_tokens=["<end>"], show_progress=False)
    backend = Tokenizer.from_str(trainer.to_str())
    tokenizer = transformers.PreTrainedTokenizerFast(tokenizer_object=backend, eos_token="<end>")
    torch.manual_seed(0)
    config = tiny_config(getattr(request, "param", "gpt2"), len(tokenizer))
    for part in transformers.AutoModelForCausalLM.from_config(config), tokenizer:
        part.save_pretrained(tmp_path / "tiny")
    return tmp_path / "tiny"


@pytest.mark.parametrize("folder", ["gpt2", "llama"], indirect=True)
def test_a_volunteer_trains_and_exports_without_the_founders_folder(founder, folder, story, train, tmp_path):
    original = transformers.AutoModelForCausalLM.from_pretrained(folder).state_dict()
    spec = founder.prepare("hf", story, model=str(folder), context=16, freeze=["*.0.*"])
    calibration = calibrate(founder.load(spec), 1)
    shutil.rmtree(folder)
    assert (
        str(tmp_path).encode()
        not in msgspec.msgpack.encode(spec) + founder.fetch(spec.shards[0]).read_bytes()
    )

    task = founder.load(spec)
    self_test(task, task.initial(), calibration, 1)
    for name, array in task.tensors(task.initial()).items():
        np.testing.assert_array_equal(array, original[name])
    trained = train(task, 20, 3e-3)
    assert task.loss(trained) < 0.8 * task.loss(task.initial())
    assert task.sample(trained)

    task.export(trained, tmp_path / "out")
    model = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "out")
    for name, array in task.tensors(trained).items():
        np.testing.assert_array_equal(model.state_dict()[name], array)
        assert np.array_equal(array, original[name]) == (".0." in name)
    tokenizer = transformers.AutoTokenizer.from_pretrained(tmp_path / "out")
    written = model.generate(**tokenizer("Line 5 tells", return_tensors="pt"), max_new_tokens=4)
    assert tokenizer.decode(written[0]).startswith("Line 5 tells")


@pytest.mark.parametrize(("factor", "gain"), [(1, 1), (6, 5)])
@pytest.mark.parametrize("folder", ["llama"], indirect=True)
def test_muon_takes_longer_steps_on_larger_pretrained_weights(founder, folder, story, factor, gain):
    model = transformers.AutoModelForCausalLM.from_pretrained(folder)
    for weights in model.parameters():
        weights.data *= factor
    model.save_pretrained(folder)
    spec = founder.prepare("hf", story, model=str(folder), context=16, local_steps=4)
    chosen = default_optimizer(spec, 20)
    assert (chosen.name, chosen.learning_rate, chosen.muon_gain) == ("muon", 1e-4, gain)


@pytest.mark.parametrize(
    ("options", "message"), [({"context": 33}, "at most 32"), ({"context": 8, "freeze": ["x"]}, "matches no")]
)
def test_options_that_do_not_fit_the_model_are_refused(founder, folder, story, options, message):
    with pytest.raises(UserError, match=message):
        founder.prepare("hf", story, model=str(folder), **options)


@pytest.mark.parametrize("missing", ["model.safetensors", "tokenizer*", "config.json"])
def test_an_incomplete_folder_is_refused_and_pickles_are_not_read(founder, folder, story, missing):
    model = transformers.AutoModelForCausalLM.from_pretrained(folder)
    torch.save(model.state_dict(), folder / "pytorch_model.bin")
    for path in folder.glob(missing):
        path.unlink()
    with pytest.raises(UserError, match=r"cannot load|no tokenizer") as caught:
        founder.prepare("hf", story, model=str(folder), context=8)
    assert "\n" not in str(caught.value)


@pytest.mark.parametrize("folder", ["llama"], indirect=True)
def test_a_model_that_reads_ahead_only_in_longer_rows_is_refused(founder, folder, story):
    sizes = {
        "hidden_size": 32,
        "num_attention_heads": 2,
        "dim_head": 16,
        "dim_ff": 32,
        "num_hidden_layers": 1,
    }
    with pytest.raises(UserError, match="reads ahead"):
        founder.prepare(
            "hf", story, config={"model_type": "cpmant", **sizes}, tokenizer=str(folder), context=8
        )


@pytest.mark.parametrize("folder", ["bert"], indirect=True)
def test_a_model_that_sees_the_token_it_should_predict_is_refused(founder, folder, story):
    with pytest.raises(UserError, match="reads ahead"):
        founder.prepare("hf", story, model=str(folder), context=8)


@pytest.mark.parametrize("folder", ["llama"], indirect=True)
def test_weights_that_transformers_would_make_up_are_refused(founder, folder, story):
    transformers.AutoModel.from_pretrained(folder).save_pretrained(folder)
    with pytest.raises(UserError, match=r"no weights for 'lm_head\.weight'"):
        founder.prepare("hf", story, model=str(folder), context=8)


def test_a_token_that_the_model_lacks_is_refused(founder, folder, story):
    tokenizer = transformers.AutoTokenizer.from_pretrained(folder)
    tokenizer.add_tokens(["tells of"])
    tokenizer.save_pretrained(folder)
    with pytest.raises(UserError, match="'tells of'"):
        founder.prepare("hf", story, model=str(folder), context=8)


def test_an_export_stops_and_truncates_where_the_original_did(founder, folder, story, tmp_path):
    transformers.GenerationConfig(eos_token_id=[0, 7]).save_pretrained(folder)
    transformers.AutoTokenizer.from_pretrained(folder, model_max_length=32).save_pretrained(folder)
    task = founder.task("hf", story, model=str(folder), context=8)
    task.export(task.initial(), tmp_path / "out")
    assert transformers.GenerationConfig.from_pretrained(tmp_path / "out").eos_token_id == [0, 7]
    tokenizer = transformers.AutoTokenizer.from_pretrained(tmp_path / "out")
    assert len(tokenizer(story.read_text(), truncation=True).input_ids) == 32


def test_a_peer_that_stocks_nothing_can_export_what_it_trains(founder, folder, story, tmp_path):
    task = founder.task("hf", story, model=str(folder), context=8)
    held = set(founder.fetched)
    task.export(task.initial(), tmp_path / "out")
    assert set(founder.fetched) == held


def test_a_configuration_that_this_transformers_rejects_names_the_cause(founder, folder, story):
    spec = founder.prepare("hf", story, model=str(folder), context=8)
    files = founder.fetch(spec.shards[1])
    files.write_bytes(files.read_bytes().replace(b'"n_layer": 2,', b'"n_layer":[],'))
    with pytest.raises(UserError, match="install the founder's version"):
        founder.load(spec)


def test_a_strangers_configuration_cannot_name_code():
    from swarmgrad.tasks.builtin.hf_files import without_code

    risky = {"auto_map": {}, "_attn_implementation_internal": "a/b", "experts_implementation": "a/b", "n": 1}
    assert without_code({"inner": [risky], **risky}) == {"inner": [{"n": 1}], "n": 1}


@pytest.mark.parametrize("name", ["../a.txt", "/tmp/a.txt", "model.py", "adapter_config.json", "a.bin"])
def test_a_strangers_model_cannot_bring_other_files(tmp_path, name):
    from swarmgrad.tasks.builtin.hf_files import write_files

    with pytest.raises(UserError, match="no model needs"):
        write_files({name: b""}, tmp_path / "out")


@pytest.mark.parametrize("folder", ["llama"], indirect=True)
def test_a_model_that_magnifies_exact_rounding_cannot_found_an_exact_run(founder, folder, story):
    model = transformers.AutoModelForCausalLM.from_pretrained(folder)
    layer = model.model.layers[0].mlp
    with torch.no_grad():  # Pairs of units whose huge outputs cancel.
        layer.gate_proj.weight[32:] = layer.gate_proj.weight[:32]
        layer.up_proj.weight[32:] = layer.up_proj.weight[:32] * 3
        layer.down_proj.weight[:, :32] *= 1e6
        layer.down_proj.weight[:, 32:] = layer.down_proj.weight[:, :32] / -3
    model.save_pretrained(folder)
    spec = founder.prepare("hf", story, model=str(folder), context=16, arithmetic="exact")
    founders = [member_of(Identity(bytes(32)), "127.0.0.1:1")]
    with pytest.raises(Inexact, match="magnifies their rounding"):
        found(Charter("n", 1, 10, spec, OptimizerSpec()), founder.folder, founders)


@pytest.mark.parametrize("folder", ["gpt2", "llama"], indirect=True)
def test_a_model_that_is_about_to_be_filled_draws_no_weights(founder, folder, story):
    """That would take most of the time of each build."""
    from swarmgrad.tasks.builtin.hf_model import build_model

    task = founder.task("hf", story, model=str(folder), context=16)
    built = build_model(task._files, task._manifest.tensor_bytes)
    assert not any(weight.any() for weight in built.parameters() if weight.ndim > 1)
