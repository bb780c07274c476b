"""Models, tokenizers and data that do not belong together are fitted or refused, and counted truly."""

import json

import pytest

torch = pytest.importorskip("torch")
transformers = pytest.importorskip("transformers")
from tokenizers import Tokenizer, decoders, models, pre_tokenizers  # noqa: E402

from swarmgrad.errors import UserError  # noqa: E402
from swarmgrad.node.setup.runfile import RunFile  # noqa: E402
from swarmgrad.tasks.exact.device_test import prove  # noqa: E402
from swarmgrad.tasks.registry import prepare_task  # noqa: E402

LETTERS = sorted(pre_tokenizers.ByteLevel.alphabet())
TEMPLATE = "{% for m in messages %}{{m.role[0]}}{{m.content}}<end>{% endfor %}{{'a' * add_generation_prompt}}"
ANSWER = "Yes! It is #1."


def tokenizer(folder, symbols):
    inner = Tokenizer(models.BPE({symbol: number for number, symbol in enumerate(symbols)}, []))
    inner.pre_tokenizer, inner.decoder = pre_tokenizers.ByteLevel(False), decoders.ByteLevel()
    made = transformers.PreTrainedTokenizerFast(
        tokenizer_object=inner, eos_token="<end>", chat_template=TEMPLATE
    )
    made.save_pretrained(folder)
    return str(folder)


def model(folder, **settings):
    sizes = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1, "num_attention_heads": 2}
    config = transformers.LlamaConfig(**sizes | {"vocab_size": 264, "eos_token_id": 256} | settings)
    transformers.AutoModelForCausalLM.from_config(config).save_pretrained(folder)
    return str(folder)


@pytest.fixture
def base(tmp_path):
    return tokenizer(model(tmp_path / "base"), [*LETTERS, "<end>", "<spare>"])


def chats(path):
    answer = {"role": "assistant", "content": ANSWER}
    records = ({"messages": [{"role": "user", "content": f"{n:03}"}, answer]} for n in range(100))
    path.write_text("\n".join(map(json.dumps, records)))
    return path


@pytest.mark.parametrize("vocabulary", [100, 264])
def test_a_named_configuration_takes_the_numbers_of_another_tokenizer(founder, tmp_path, vocabulary):
    config = model(tmp_path / "named", eos_token_id=0, pad_token_id=2, vocab_size=vocabulary)
    other, data = tokenizer(tmp_path / "other", [*LETTERS, "<end>"]), chats(tmp_path / "chats.jsonl")
    task = founder.task("hf", data, config=config, tokenizer=other, field="messages", context=32)
    assert (task._corpus.held_out(1) >= 0).sum() == len(ANSWER) + 1
    task.export(task.initial(), tmp_path / "out")
    exported = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "out")
    assert exported.generation_config.eos_token_id == 256
    assert exported.get_input_embeddings().padding_idx is None


def test_a_named_configuration_keeps_its_stops_with_its_own_tokenizer(founder, tmp_path, base, story):
    model(base, eos_token_id=[256, 257])
    task = founder.task("hf", story, config=base, tokenizer=base, context=32)
    task.export(task.initial(), tmp_path / "out")
    assert transformers.GenerationConfig.from_pretrained(tmp_path / "out").eos_token_id == [256, 257]


def test_pretrained_weights_refuse_a_tokenizer_with_other_numbers(founder, tmp_path, base, story):
    related = tokenizer(tmp_path / "related", [*LETTERS, "<end>", "<turn>", "<tool>"])
    founder.prepare("hf", story, model=base, tokenizer=related, context=32)
    shifted = tokenizer(tmp_path / "shifted", ["<end>", *LETTERS])
    with pytest.raises(UserError, match="numbers its tokens"):
        founder.prepare("hf", story, model=base, tokenizer=shifted, context=32)


@pytest.mark.parametrize("field", ["text", "body"])
@pytest.mark.parametrize("name", ["a.jsonl.1", "a.jsonl.txt", "a.jl"])
def test_records_under_another_ending_are_not_taken_for_text(founder, tmp_path, name, field):
    for path in (paths := [tmp_path / "good.jsonl", tmp_path / name]):
        path.write_text("".join(json.dumps({"id": n, field: f"Line {n}."}) + "\n" for n in range(400)))
    with pytest.raises(UserError, match=r"end in \.jsonl"):
        founder.prepare("text", *paths, field=field)


def test_a_field_that_has_no_effect_is_refused(founder, tmp_path, story):
    with pytest.raises(UserError, match="no data file is read by `field`"):
        founder.prepare("text", story, field="body")
    (records := tmp_path / "a.jsonl").write_text('{"body": "A line."}')
    founder.prepare("text", story, records, field="body")
    founder.prepare("text", story, field="text")


def test_padding_is_not_counted_as_tokens(tmp_path, base):
    options, said = {"model": base, "field": "messages", "context": 512}, []
    prepare_task("hf", options, [chats(tmp_path / "chats.jsonl")], tmp_path / "shards", 0, said.append)
    each = len(f"u000.a{ANSWER}.")
    assert f"100 documents and {100 * each:,} tokens" in said[0]
    assert said[1].startswith("Held out")
    assert int(said[1].split()[2].replace(",", "")) in range(each, 30 * each, each)


@pytest.mark.parametrize("line", ['data = ""', 'data = ["story.txt", ""]'])
def test_an_empty_name_is_not_the_run_files_folder(tmp_path, story, line):
    (path := tmp_path / "run.toml").write_text(f'name = "n"\nsteps = 5\n[task]\nname = "text"\n{line}')
    with pytest.raises(UserError, match="empty name"):
        RunFile(path).charter(tmp_path / "shards")


def test_an_adapter_as_the_model_is_refused_with_advice_that_works(founder, tmp_path, base, story):
    pytest.importorskip("peft")
    task = founder.task("hf", story, model=base, lora={}, context=32)
    task.export(task.initial(), out := tmp_path / "out")
    founder.prepare("hf", story, model=str(out), context=32)
    config = json.loads((path := out / "adapter/adapter_config.json").read_text())
    path.write_text(json.dumps(config | {"base_model_name_or_path": base}))
    with pytest.raises(UserError, match="export --merge"):
        founder.prepare("hf", story, model=str(path.parent), context=32)


def test_flushed_denormals_are_not_blamed_on_the_hardware():
    try:
        torch.set_flush_denormal(True)
        with pytest.raises(UserError, match="set_flush_denormal"):
            prove.__wrapped__(torch.device("cpu"))
    finally:
        torch.set_flush_denormal(False)
