"""`hf` against transformers itself, on tiny random models: the loss, the gradient, and the export."""

import json
import os

import numpy as np
import pytest

torch = pytest.importorskip("torch")
transformers = pytest.importorskip("transformers")
from tokenizers import Tokenizer, decoders, models, pre_tokenizers, processors  # noqa: E402
from transformers import AutoConfig, AutoModelForCausalLM, AutoTokenizer  # noqa: E402

from swarmgrad.errors import UserError  # noqa: E402
from swarmgrad.tasks.pytorch.torch_random import seeded  # noqa: E402

SEED, CONTEXT = b"s" * 32, 12
TINY = {
    **dict.fromkeys(["hidden_size", "n_embd", "d_model", "word_embed_proj_dim", "attention_hidden_size"], 32),
    **dict.fromkeys(["intermediate_size", "ffn_dim", "decoder_ffn_dim", "moe_intermediate_size", "dff"], 32),
    **dict.fromkeys(["shared_expert_intermediate_size", "shared_intermediate_size", "ffn_hidden_size"], 32),
    **dict.fromkeys(["num_hidden_layers", "n_layer", "n_layers", "decoder_layers", "encoder_layers"], 2),
    **dict.fromkeys(["num_attention_heads", "n_head", "n_heads", "decoder_attention_heads"], 2),
    **dict.fromkeys(["num_key_value_heads", "num_experts_per_tok"], 2),
    **dict.fromkeys(["num_local_experts", "num_experts", "n_routed_experts"], 4),
    **dict.fromkeys(["bos_token_id", "eos_token_id", "pad_token_id"], 0),
    **{"vocab_size": 264, "head_dim": 16, "rotary_dim": 8, "max_position_embeddings": 64},
    **{"output_router_logits": True, "router_aux_loss_coef": 0.5, "is_decoder": True},
}
"""Each configuration takes those of these settings that it has."""
MAMBA = {"mamba_n_heads": 4, "mamba_d_head": 16, "mamba_d_state": 8, "mamba_chunk_size": 8}
ARCHITECTURES = {
    **{kind: {} for kind in ("gpt2", "gptj", "gpt_neox", "gpt_bigcode", "opt", "bloom", "falcon", "mpt")},
    **{kind: {} for kind in ("llama", "mistral", "qwen2", "qwen3", "phi", "phi3", "gemma2", "gemma3_text")},
    **{kind: {} for kind in ("olmo2", "cohere", "granite", "starcoder2", "stablelm", "bart", "bert", "xglm")},
    **{kind: {} for kind in ("mixtral", "qwen2_moe", "qwen3_moe", "olmoe", "granitemoe", "gpt_oss", "mamba")},
    "mamba2": {"num_heads": 4, "n_groups": 1, "state_size": 8, "chunk_size": 8},
    "bamba": {**MAMBA, "attn_layer_indices": [1], "z_loss_coefficient": 0.1},
    "jamba": {"attn_layer_period": 2, "attn_layer_offset": 1},
    "qwen3_next": {"layer_types": ["linear_attention", "full_attention"]},
    "rwkv": {"rescale_every": 1},
}
if sweep := os.environ.get("HF_ARCHITECTURES"):  # To try others, as HF_ARCHITECTURES="lfm2 smollm3".
    ARCHITECTURES = {kind: ARCHITECTURES.get(kind, {}) for kind in sweep.split()}


def save(folder, kind, settings=None, first_token=False, **tokenizer):
    symbols = ["<end>", "<start>", *sorted(pre_tokenizers.ByteLevel.alphabet())]
    inner = Tokenizer(models.BPE({symbol: number for number, symbol in enumerate(symbols)}, []))
    inner.pre_tokenizer, inner.decoder = pre_tokenizers.ByteLevel(False), decoders.ByteLevel()
    if first_token:
        inner.post_processor = processors.TemplateProcessing("<start> $A", special_tokens=[("<start>", 1)])
    transformers.PreTrainedTokenizerFast(
        tokenizer_object=inner, eos_token="<end>", **tokenizer
    ).save_pretrained(folder)
    known = AutoConfig.for_model(kind).to_dict()
    config = AutoConfig.for_model(kind, **{key: TINY[key] for key in TINY if key in known} | (settings or {}))
    torch.manual_seed(0)
    AutoModelForCausalLM.from_config(config).save_pretrained(folder)
    return folder


def load(folder):
    return AutoModelForCausalLM.from_pretrained(folder, attn_implementation="eager")


def reference_loss(model, windows):
    """The model's loss on these inputs, with torch's cross-entropy on the last target too."""
    tokens, entropy = windows[:, :-1].contiguous(), torch.nn.functional.cross_entropy
    output = model(tokens, attention_mask=torch.ones_like(tokens), labels=tokens, use_cache=False)
    scores = output.logits.transpose(1, 2)
    shifts = not hasattr(model.config, "decoder_layers")  # The BART family leaves that to its caller.
    own = entropy(scores[..., :-1], tokens[:, 1:]) if shifts else entropy(scores, tokens)
    return output.loss - own + entropy(scores, windows[:, 1:])


def generate(folder, model=None):
    tokenizer, model = AutoTokenizer.from_pretrained(folder), model or load(folder)
    prompt = tokenizer("Line 5 tells", return_tensors="pt").input_ids
    torch.manual_seed(0)
    return model.eval().generate(prompt, max_new_tokens=6)[0].tolist()


def check(founder, folder, story, out):
    task = founder.task("hf", story, model=str(folder), context=CONTEXT, batch=2, validation_batches=8)
    model, initial = load(folder), task.initial()
    weights = dict(model.named_parameters())
    for name, built in AutoModelForCausalLM.from_config(model.config).named_parameters():
        weights[name].requires_grad_(built.requires_grad)  # `from_pretrained` thaws what a model freezes.
    trained = [weights[row.name] for row in task.table() if row.role == "trained"]
    assert len(trained) == sum(weight.requires_grad for weight in weights.values())

    with seeded(SEED, task.device):
        reference_loss(model.train(), torch.from_numpy(task._corpus.batch(SEED, 2))).backward()
    expected = torch.cat([(w * 0 if w.grad is None else w.grad).detach().flatten() for w in trained]).numpy()
    gradient = task.gradient(initial, SEED, 1).copy()
    assert np.linalg.norm(gradient[: len(expected)] - expected) <= 1e-4 * np.linalg.norm(expected)

    with torch.no_grad():
        for weight in trained:
            weight -= 0 if weight.grad is None else 0.1 * weight.grad
        *whole, last = torch.from_numpy(task._corpus.measured(16)).split(2)
        batches = [*whole, *(row[row >= 0][None] for row in last)]
        losses = [reference_loss(model.eval(), batch) for batch in batches]
        held_out = np.average(losses, weights=[batch[:, 1:].numel() for batch in batches])
    stepped = initial - np.float32(0.1) * gradient
    assert task.loss(stepped) == pytest.approx(held_out, rel=1e-3)

    task.export(stepped, out)
    assert generate(out) == generate(folder, model)
    with torch.no_grad():
        torch.testing.assert_close(
            load(out)(batches[0]).logits, model(batches[0]).logits, atol=1e-3, rtol=1e-3
        )


@pytest.mark.parametrize("kind", ARCHITECTURES)
def test_an_architecture_trains_and_exports_as_in_transformers(founder, story, tmp_path, kind):
    check(founder, save(tmp_path / "tiny", kind, ARCHITECTURES[kind]), story, tmp_path / "out")


@pytest.mark.parametrize("kind", ARCHITECTURES)
def test_an_architecture_has_an_exact_gradient_close_to_the_plain_one(founder, story, tmp_path, kind):
    folder = save(tmp_path / "tiny", kind, ARCHITECTURES[kind])
    task = founder.task("hf", story, model=str(folder), context=CONTEXT, batch=2)
    plain = task.gradient(task.initial(), SEED, 1).copy()
    task.set_arithmetic(exact=True)
    exact = task.gradient(task.initial(), SEED, 1).copy()
    assert 0 < np.linalg.norm(exact - plain) < 3e-3 * np.linalg.norm(plain)
    task.test_accuracy(task.initial())
    task.recompute_activations(True)
    assert task.gradient(task.initial(), SEED, 1).tobytes() == exact.tobytes()
    task.widen()
    task.set_arithmetic(exact=False)
    assert np.linalg.norm(task.gradient(task.initial(), SEED, 1) - plain) < 1e-4 * np.linalg.norm(plain)


def test_a_head_of_its_own_stays_apart_although_the_configuration_ties_it(founder, story, tmp_path):
    folder = save(tmp_path / "tiny", "llama", {"tie_word_embeddings": False})
    config = json.loads((folder / "config.json").read_text())
    (folder / "config.json").write_text(json.dumps(config | {"tie_word_embeddings": True}))
    check(founder, folder, story, tmp_path / "out")


def test_an_export_chats_pads_and_samples_as_the_original(founder, story, tmp_path):
    turns = "{% for m in messages %}{{ m.content }}{{ turn_token }}{% endfor %}"
    options = {"extra_special_tokens": {"turn_token": "<turn>"}, "padding_side": "left", "pad_token": "<end>"}
    folder = save(
        tmp_path / "tiny", "llama", chat_template={"default": turns, "tool_use": "!" + turns}, **options
    )
    sampling = {"do_sample": True, "temperature": 0.3, "top_k": 5, "eos_token_id": [0, 7]}
    transformers.GenerationConfig(**sampling).save_pretrained(folder)
    check(founder, folder, story, tmp_path / "out")

    def behaviour(folder):
        tokenizer, chat = AutoTokenizer.from_pretrained(folder), [{"role": "user", "content": "hi"}]
        chats = [tokenizer.apply_chat_template(chat, chat_template=name) for name in ("default", "tool_use")]
        return chats, tokenizer(["a", "bcd"], padding=True), load(folder).generation_config.to_diff_dict()

    assert behaviour(tmp_path / "out") == behaviour(folder)


def test_documents_begin_as_the_tokenizer_begins_them(tmp_path):
    from swarmgrad.tasks.builtin.hf_options import HfOptions
    from swarmgrad.tasks.builtin.hf_source import Pretrained
    from swarmgrad.tasks.data.documents import Passage
    from swarmgrad.tasks.sources import Source

    folder = save(tmp_path / "tiny", "llama", first_token=True)
    source, tokenizer = Pretrained(HfOptions(str(folder), 8)), AutoTokenizer.from_pretrained(folder)
    passages = [Passage("one ", False), Passage("text", True), Passage("two", True)]
    stream = b"".join(source.tokenize(passages, Source()))
    expected = [*tokenizer("one text").input_ids, 0, *tokenizer("two").input_ids, 0]
    assert expected[0] == 1 and np.frombuffer(stream, source.token_type).tolist() == expected


def test_a_model_that_would_fetch_a_kernel_does_without(founder, story, tmp_path, monkeypatch):
    folder, fetched = save(tmp_path / "tiny", "rwkv"), []
    for name in "is_torch_cuda_available", "is_ninja_available", "is_kernels_available":
        monkeypatch.setattr(f"transformers.models.rwkv.modeling_rwkv.{name}", lambda: True)
    hub = "transformers.integrations.hub_kernels"
    monkeypatch.setattr(f"{hub}.is_kernels_available", lambda: True)
    monkeypatch.setattr(f"{hub}.get_kernel_hub", lambda name, **options: fetched.append(name), raising=False)
    founder.task("hf", story, model=str(folder), context=8)
    assert not fetched


@pytest.mark.parametrize("kind", ["phimoe", "llama4_text"])
def test_an_adapter_leaves_out_the_layers_that_choose_experts(founder, story, tmp_path, kind):
    pytest.importorskip("peft")
    folder = str(save(tmp_path / kind, kind))
    task = founder.task("hf", story, model=folder, context=CONTEXT, lora={})
    stepped = task.initial() - task.gradient(task.initial(), SEED, 1)
    task.export(stepped, tmp_path / "out")
    with task.model_at(stepped) as ours:
        tokens = torch.arange(CONTEXT)[None]
        torch.testing.assert_close(ours(tokens).logits, load(tmp_path / "out")(tokens).logits)
    with pytest.raises(UserError, match="cannot use such an adapter"):
        founder.prepare("hf", story, model=folder, context=CONTEXT, lora={"targets": ["router"]})


def test_an_adapter_whose_export_would_give_other_scores_is_refused(founder, story, tmp_path):
    pytest.importorskip("peft")
    folder = str(save(tmp_path / "rwkv", "rwkv", ARCHITECTURES.get("rwkv")))
    with pytest.raises(UserError, match="its export gives other scores"):
        founder.prepare("hf", story, model=folder, context=CONTEXT, lora={})


def test_lora_takes_the_usual_names_for_fused_experts(founder, story, tmp_path):
    peft, folder = pytest.importorskip("peft"), save(tmp_path / "tiny", "qwen3_moe")
    options = {"model": str(folder), "context": CONTEXT, "batch": 2}
    targets = ["q_proj", "gate_proj", "up_proj", "down_proj"]
    task = founder.task("hf", story, **options, lora={"targets": targets})
    assert any("experts" in row.name for row in task.table() if row.role == "trained")
    trained, tokens = task.initial() + np.float32(0.05), torch.arange(8)[None]
    task.export(trained, tmp_path / "out")
    with task.model_at(trained) as ours:
        theirs = peft.PeftModel.from_pretrained(load(folder), tmp_path / "out/adapter")
        torch.testing.assert_close(ours(tokens).logits, theirs(tokens).logits)
    with pytest.raises(UserError, match="'query', which ends no name"):
        founder.task("hf", story, **options, lora={"targets": [*targets, "query"]})


def test_exact_attention_keeps_a_cap_on_its_scores(founder, story, tmp_path, monkeypatch):
    """Some releases of transformers offer fused attention for such a model, and drop the cap there."""
    monkeypatch.setattr("transformers.Gemma2PreTrainedModel._supports_sdpa", True)
    folder = save(tmp_path / "tiny", "gemma2", {"attn_logit_softcapping": 0.01, "initializer_range": 0.2})
    task = founder.task("hf", story, model=str(folder), context=CONTEXT, batch=2)
    plain = task.gradient(task.initial(), SEED, 1).copy()
    task.set_arithmetic(exact=True)
    assert np.linalg.norm(task.gradient(task.initial(), SEED, 1) - plain) < 0.03 * np.linalg.norm(plain)
