"""Pretraining from a configuration, conversations, LoRA and validation files, against transformers."""

import json
import shutil
import tomllib
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from swarmgrad.errors import UserError
from swarmgrad.node.setup.runfile import RunFile
from swarmgrad.tasks import Machine, Setup
from swarmgrad.tasks.data.corpus import Corpus
from swarmgrad.tasks.data.documents import Passage, read_passages
from swarmgrad.tasks.data.messages import Chat
from swarmgrad.tasks.registry import prepare_task
from swarmgrad.tasks.sources import Source

torch = pytest.importorskip("torch")
transformers = pytest.importorskip("transformers")

LLAMA = {"model_type": "llama", "hidden_size": 32, "intermediate_size": 64, "num_hidden_layers": 2}
LLAMA["num_attention_heads"] = 2
TEMPLATE = (
    "{% for m in messages %}{% if m.role == 'robot' %}{{ raise_exception('no robots') }}{% endif %}"
    "<start>{{ m.role }}\n{{ m.content }}<end>\n{% endfor %}"
    "{% if add_generation_prompt %}<start>assistant\n{% endif %}"
)


@pytest.fixture
def base(tmp_path, story):
    from tokenizers import ByteLevelBPETokenizer, Tokenizer

    trainer = ByteLevelBPETokenizer()
    trainer.train([str(story)], vocab_size=300, special_tokens=["<end>", "<start>"], show_progress=False)
    tokenizer = transformers.PreTrainedTokenizerFast(
        tokenizer_object=Tokenizer.from_str(trainer.to_str()), eos_token="<end>", chat_template=TEMPLATE
    )
    torch.manual_seed(0)
    config = transformers.AutoConfig.for_model(**LLAMA, vocab_size=len(tokenizer), eos_token_id=0)
    for part in transformers.AutoModelForCausalLM.from_config(config), tokenizer:
        part.save_pretrained(tmp_path / "base")
    return str(tmp_path / "base")


def chats(path, conversations):
    turns = ([{"role": role, "content": text} for role, text in chat] for chat in conversations)
    path.write_text("".join(json.dumps({"messages": messages}) + "\n" for messages in turns))
    return path


def test_a_model_is_pretrained_from_a_table_and_loads_in_transformers(founder, base, story, train, tmp_path):
    options = {"config": LLAMA, "tokenizer": base, "context": 16}
    task = founder.task("hf", story, **options)
    assert np.array_equal(task.initial(), founder.task("hf", story, **options).initial())
    assert not np.array_equal(task.initial(), founder.task("hf", story, seed=2, **options).initial())
    trained = train(task, 20, 3e-3)
    assert task.loss(trained) < 0.8 * task.loss(task.initial())
    task.export(trained, tmp_path / "out")
    model = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "out")
    assert model.config.vocab_size == len(transformers.AutoTokenizer.from_pretrained(tmp_path / "out"))
    for name, array in task.tensors(trained).items():
        np.testing.assert_array_equal(model.state_dict()[name], array)


def test_weights_that_fit_sixteen_bits_are_stored_so_and_come_back_whole(founder, base, story):
    def stored_and_loaded():
        spec = founder.prepare("hf", story, model=base, context=16)
        task = founder.load(spec)
        return sum(founder.fetch(name).stat().st_size for name in spec.shards), task.tensors(task.initial())

    whole, _ = stored_and_loaded()
    model = transformers.AutoModelForCausalLM.from_pretrained(base).bfloat16()
    model.save_pretrained(base)
    halved, tensors = stored_and_loaded()
    assert whole - halved > 1.9 * model.num_parameters()
    for name, tensor in model.state_dict().items():
        np.testing.assert_array_equal(tensors[name], tensor.float())


def test_a_configuration_can_come_from_a_folder_without_its_weights(founder, base, story):
    pretrained = founder.task("hf", story, model=base, context=16).initial()
    Path(base, "model.safetensors").unlink()
    fresh = founder.task("hf", story, config=base, context=16).initial()
    assert fresh.shape == pretrained.shape and not np.array_equal(fresh, pretrained)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"config": LLAMA | {"hiden_size": 8}}, "no setting 'hiden_size'"),
        ({"config": LLAMA | {"model_type": "lama"}}, "cannot load 'config'"),
        ({"config": {"hidden_size": 8}}, "needs a model_type"),
        ({"config": LLAMA, "lora": {}}, "LoRA freezes"),
        ({"model": True, "lora": {"targets": ["q_proj", "query"]}}, "'query', which ends no name"),
    ],
)
def test_a_recipe_that_cannot_work_is_refused(founder, base, story, options, message):
    options = options | {"model": base} if "model" in options else options
    with pytest.raises(UserError, match=message):
        founder.task("hf", story, tokenizer=base, context=16, **options)


@pytest.mark.parametrize("exact", [False, True])
def test_only_the_answers_of_a_conversation_count(founder, base, tmp_path, exact):
    turns = [
        [
            ("user", f"Line {n}?"),
            ("assistant", "tells" + " of" * (n % 5)),
            ("user", "a"),
            ("assistant", "café"),
        ]
        for n in range(60)
    ]
    path = chats(tmp_path / "chat.jsonl", turns)
    spec = founder.prepare("hf", path, model=base, field="messages", context=90, batch=3, micro_batch=2)
    task, seed = founder.load(spec), bytes(32)
    task.set_arithmetic(exact=exact)
    setup = Setup({}, 1, spec.shards, Machine(founder.fetch), spec.dataset)
    windows = torch.from_numpy(Corpus(setup, 91).batch(seed, 3))

    tokenizer = transformers.AutoTokenizer.from_pretrained(base)
    tokens = torch.where(windows < 0, ~windows, windows)
    for row, whole in zip(windows, tokens, strict=True):
        number = int(tokenizer.decode(whole).split()[2].partition("?")[0])
        assert tokenizer.decode(row[row >= 0]) == f"{turns[number][1][1]}<end>café<end>"
    model = transformers.AutoModelForCausalLM.from_pretrained(base)
    model(tokens, labels=windows.masked_fill(windows < 0, -100)).loss.backward()
    theirs = torch.cat([weight.grad.flatten() for weight in model.parameters()]).numpy()
    ours = task.gradient(task.initial(), seed, 1)
    assert np.linalg.norm(ours - theirs) < (0.02 if exact else 1e-5) * np.linalg.norm(theirs)
    assert task.loss(task.initial()) == pytest.approx(np.log(len(tokenizer)), rel=0.05)
    assert task.sample(task.initial())


def labelled(number, prompt=3, answer=4):
    """Its first token tells it from the others."""
    tokens, padding = [number, *range(200, 200 + prompt + answer - 1)], 40 - prompt - answer
    return {
        "input_ids": tokens + [1] * padding,
        "attention_mask": [1] * len(tokens) + [0] * padding,
        "labels": [-100] * prompt + tokens[prompt:] + [-100] * padding,
    }


def saved(path, records):
    if path.suffix == ".parquet":
        arrow, parquet = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
        parquet.write_table(arrow.Table.from_pylist(records), path)
    else:
        path.write_text("".join(json.dumps(record) + "\n" for record in records))
    return path


@pytest.mark.parametrize("suffix", ["jsonl", "parquet"])
def test_tokenized_records_train_and_validate_as_in_transformers(founder, base, tmp_path, suffix):
    records = [labelled(number, 2 + number % 3, 1 + number % 5) for number in range(16)]
    data, held_out = (
        saved(tmp_path / f"a.{suffix}", records[:12]),
        saved(tmp_path / f"b.{suffix}", records[12:]),
    )
    options = {"model": base, "field": "input_ids", "context": 12, "batch": 12, "micro_batch": 5}
    task = founder.load(prepare_task("hf", options, [data], founder.folder, 1, validation=[held_out]))
    model = transformers.AutoModelForCausalLM.from_pretrained(base)

    def their_loss(rows):
        return model(**{key: torch.tensor([row[key] for row in rows]) for key in rows[0]}).loss

    their_loss(records[:12]).backward()
    theirs = torch.cat([weight.grad.flatten() for weight in model.parameters()]).numpy()
    ours = task.gradient(task.initial(), bytes(32), 1)
    assert np.linalg.norm(ours - theirs) < 1e-5 * np.linalg.norm(theirs)
    assert task.loss(task.initial()) == pytest.approx(their_loss(records[12:]).item(), rel=1e-5)
    assert task.sample(task.initial())


def test_each_label_of_a_long_record_is_predicted_once_and_init_says_so(founder, base, tmp_path):
    """Only the last record has a prompt, which is longer than a window."""
    records = [*(labelled(number, 0, 2) for number in range(11)), labelled(11, 12, 20)]
    data, held_out = saved(tmp_path / "a.jsonl", records), saved(tmp_path / "b.jsonl", [labelled(12, 0, 2)])
    said, options = [], {"model": base, "field": "input_ids", "context": 8, "batch": 14}
    spec = prepare_task("hf", options, [data], founder.folder, 1, said.append, [held_out])
    windows = Corpus(Setup({}, 1, spec.shards, Machine(founder.fetch), spec.dataset), 9).batch(bytes(32), 14)
    assert sorted(windows[windows >= 0]) == [200] * 11 + [*range(211, 231)]
    assert "Split 1 labelled record longer than the task's `context`." in said


def test_labels_that_leave_nothing_out_change_nothing(founder, base, tmp_path):
    records = [labelled(number, 0, 30) for number in range(40)]
    bare = [{"input_ids": record["input_ids"][:30]} for record in records]
    one, other = (
        founder.prepare("hf", saved(tmp_path / "a.jsonl", rows), model=base, field="input_ids", context=8)
        for rows in (records, bare)
    )
    assert one == other


def test_init_says_which_conversations_do_not_fit(founder, base, tmp_path):
    short = [[("user", f"{n}"), ("assistant", "a")] for n in range(20)]
    others = [
        [("user", "a"), ("assistant", "x" * 99)],
        [("user", "x" * 99), ("assistant", "a")],
        [("user", "a")],
    ]
    said, options = [], {"model": base, "field": "messages", "context": 40}
    prepare_task("hf", options, [chats(tmp_path / "a.jsonl", short + others)], founder.folder, 1, said.append)
    assert said[1:4] == [
        "Cut 1 conversation short at the task's `context`.",
        "Left out 1 conversation whose prompt fills the task's `context`.",
        "Left out 1 conversation without an answer to learn.",
    ]
    with pytest.raises(UserError, match=r"refuses line 21 of .*no robots"):
        founder.prepare("hf", chats(tmp_path / "b.jsonl", [*short, [("robot", "a")]]), **options)
    with pytest.raises(UserError, match="use the hf task"):
        founder.prepare("text", tmp_path / "a.jsonl", field="messages")


def test_lora_trains_only_an_adapter_which_peft_loads(founder, base, story, train, tmp_path):
    peft = pytest.importorskip("peft")
    task = founder.task(
        "hf", story, model=base, context=16, lora={"rank": 2, "targets": ["q_proj", "up_proj"]}
    )
    assert len(task.initial()) == 2 * 2 * (32 + 32 + 32 + 64)
    assert not any(row.shipped for row in task.table() if row.saved)
    trained = train(task, 20, 1e-2)
    assert task.loss(trained) < task.loss(task.initial()) - 0.01
    task.export(trained, tmp_path / "out")
    model = transformers.AutoModelForCausalLM.from_pretrained(base)
    tokens = torch.arange(16)[None]
    with task.model_at(trained) as ours:
        theirs = peft.PeftModel.from_pretrained(model, tmp_path / "out/adapter")
        torch.testing.assert_close(ours(tokens).logits, theirs(tokens).logits)


def test_validation_files_are_all_that_is_held_out_and_epochs_give_the_steps(tmp_path):
    (tmp_path / "data").mkdir()
    (tmp_path / "data/a.txt").write_text("".join(f"{n:07d}," for n in range(1280)) + ".")
    (tmp_path / "data/b.txt").write_text("held out " * 50)
    (tmp_path / "run.toml").write_text(
        'name = "a"\nepochs = 3\nvalidation_steps = 7\n[rules]\nmin_peers = 4\n'
        '[task]\nname = "text"\ndata = "data"\nvalidation = "data/b.txt"\ncontext = 32\nbatch = 4\n'
    )
    charter = RunFile(tmp_path / "run.toml").charter(shards := tmp_path / "shards")
    assert (shards / charter.task.shards[0].hex()).read_bytes().split() == [b"held", b"out"] * 50
    assert (charter.task.dataset.batches, charter.steps, charter.task.validation_steps) == (81, 122, 7)


def test_epochs_are_as_many_batches_for_any_number_of_peers(tmp_path):
    (tmp_path / "a.txt").write_text("".join(f"{n:07d}," for n in range(1280)))
    text = 'name = "a"\nepochs = 40\n[task]\nname = "text"\ndata = "a.txt"\ncontext = 32\nbatch = 4\n'
    for expected in "", "[expect]\npeers = 40\n":
        (path := tmp_path / "run.toml").write_text(text + expected)
        charter = RunFile(path).charter(tmp_path / "shards")
        workload = charter.rules.workload
        assert workload.total_batches == 40 * charter.task.dataset.batches
        assert 0 <= charter.steps * workload.step_batches - workload.total_batches < workload.step_batches


def test_the_pretraining_example_has_its_size():
    example = tomllib.loads((Path(__file__).parents[2] / "examples/pretrain-1.3b.toml").read_text())
    config = transformers.AutoConfig.for_model(**example["task"]["config"], vocab_size=50257)
    with torch.device("meta"):
        assert round(transformers.AutoModelForCausalLM.from_config(config).num_parameters() / 1e8) == 13


def edit(path, **settings):
    path.write_text(json.dumps(json.loads(path.read_text()) | settings))


def training_tokens(founder, spec, window):
    setup = Setup({}, 0, spec.data_shards, Machine(founder.fetch), spec.dataset)
    seeds = (number.to_bytes(32) for number in range(spec.dataset.batches))
    return np.concatenate([Corpus(setup, window).batch(seed, 1 << 20) for seed in seeds]).ravel()


def exported(task, folder):
    folder.mkdir()
    task.export(task.initial(), folder)
    return folder


def test_tokens_beyond_the_tokenizers_own_keep_their_numbers(founder, base, tmp_path):
    np.save(data := tmp_path / "tokens.npy", np.random.default_rng(0).integers(66_000, 66_010, 2000))
    config = LLAMA | {"vocab_size": 66_010, "num_hidden_layers": 1}
    spec = founder.prepare("hf", data, config=config, tokenizer=base, context=16)
    assert training_tokens(founder, spec, 17).min() == 66_000


def test_the_export_stops_at_the_end_token_that_it_was_trained_with(founder, base, story, tmp_path):
    for name in "config.json", "generation_config.json":
        edit(Path(base, name), eos_token_id=7)
    folder = exported(founder.task("hf", story, model=base, context=16), tmp_path / "out")
    assert transformers.GenerationConfig.from_pretrained(folder).eos_token_id == [0, 7]


def test_records_end_with_the_models_end_token_if_the_tokenizer_names_none(founder, base, tmp_path):
    edit(Path(base, "tokenizer_config.json"), eos_token=None)
    (data := tmp_path / "a.jsonl").write_text("".join(f'{{"text": "Line {n}."}}\n' for n in range(400)))
    tokens = training_tokens(founder, founder.prepare("hf", data, model=base, context=16), 17)
    assert (tokens == 0).sum() > 300


def test_the_shards_do_not_depend_on_whether_the_hub_is_offline(founder, base, story, monkeypatch):
    names = []
    for offline in False, True:
        monkeypatch.setattr("huggingface_hub.constants.HF_HUB_OFFLINE", offline)
        names.append(founder.prepare("hf", story, model=base, context=16).shard_names)
    assert names[0] == names[1]


def test_an_adapters_targets_are_exported_in_one_order(founder, base, story, tmp_path):
    folder = exported(founder.task("hf", story, model=base, context=16, lora={}), tmp_path / "out")
    targets = json.loads((folder / "adapter/adapter_config.json").read_text())["target_modules"]
    assert len(targets) > 6 and targets == sorted(targets)


def test_an_adapter_loads_on_the_model_that_it_was_trained_on(founder, base, story, tmp_path):
    task = founder.task("hf", story, model=base, context=16, lora={})
    trained = task.initial() + np.random.default_rng(0).normal(0, 0.1, len(task.initial())).astype("f4")
    task.export(trained, folder := tmp_path / "out")
    shutil.rmtree(base)
    assert not json.loads((folder / "adapter/adapter_config.json").read_text())["base_model_name_or_path"]
    theirs, tokens = transformers.AutoModelForCausalLM.from_pretrained(folder), torch.arange(16)[None]
    with task.model_at(trained) as ours:
        torch.testing.assert_close(ours(tokens).logits, theirs(tokens).logits)


def test_an_adapter_for_a_model_on_the_hub_is_exported_by_itself(founder, base, story, tmp_path):
    spec = founder.prepare("hf", story, model=base, context=16, lora={})
    task = founder.load(replace(spec, options=spec.options | {"model": "somebody/base"}))
    folder = exported(task, tmp_path / "out")
    named = json.loads((folder / "adapter_config.json").read_text())["base_model_name_or_path"]
    assert named == "somebody/base"
    assert not (folder / "model.safetensors").exists() and not (folder / "config.json").exists()


def test_the_export_tokenizes_as_the_training_did(founder, base, story, tmp_path):
    edit(Path(base, "tokenizer_config.json"), tokenizer_class="GPT2Tokenizer")
    Path(base, "config.json").unlink()
    folder = exported(founder.task("hf", story, config=LLAMA, tokenizer=base, context=16), tmp_path / "out")
    before, after = (transformers.AutoTokenizer.from_pretrained(each) for each in (base, folder))
    line = story.read_text().splitlines()[123]
    assert after(line).input_ids == before(line).input_ids
    config = LLAMA | {"model_type": "qwen2", "num_key_value_heads": 2}
    with pytest.raises(UserError, match="'qwen2' model, transformers would load this tokenizer with other"):
        founder.prepare("hf", story, config=config, tokenizer=base, context=16)


def test_no_question_counts_if_the_template_moves_the_system_prompt(founder, base, tmp_path):
    last = "{% if m.role == 'user' and loop.revindex < 3 %}{{ messages[0].content }}{% endif %}"
    template = TEMPLATE.replace("in messages", "in messages[1:]").replace(
        "{{ m.content", last + "{{ m.content"
    )
    Path(base, "chat_template.jinja").write_text(template)
    turn = [("user", "ZZZ"), ("assistant", "tells")]
    data = chats(tmp_path / "a.jsonl", [[("system", f"Line {n}"), *turn, *turn] for n in range(100)])
    spec = founder.prepare("hf", data, model=base, field="messages", context=96)
    secret = transformers.AutoTokenizer.from_pretrained(base).convert_tokens_to_ids("Z")
    assert secret not in training_tokens(founder, spec, 97)


def test_a_conversation_in_a_string_is_not_trained_on_as_json(founder, base, tmp_path):
    turns = ([{"role": "user", "content": f"{n}"}, {"role": "assistant", "content": "a"}] for n in range(100))
    lines = (json.dumps({"messages": json.dumps(messages)}) + "\n" for messages in turns)
    (data := tmp_path / "a.jsonl").write_text("".join(lines))
    spec = founder.prepare("hf", data, model=base, field="messages", context=48)
    assert training_tokens(founder, spec, 49).min() < 0


def test_a_template_that_writes_the_date_gives_the_same_shards_again(founder, base, tmp_path):
    Path(base, "chat_template.jinja").write_text("{{ strftime_now('%f') }}" + TEMPLATE)
    data = chats(tmp_path / "a.jsonl", [[("user", f"Line {n}"), ("assistant", "a")] for n in range(100)])
    first, second = (founder.prepare("hf", data, model=base, field="messages", context=48) for _ in "12")
    assert first.shard_names == second.shard_names


def read_and_learned(base, template, messages, tools=None, stops=()):
    """The text of one conversation, and the part that counts."""
    from swarmgrad.tasks.data.chat import ChatEncoder

    tokenizer = transformers.AutoTokenizer.from_pretrained(base, chat_template=template)
    passage = Passage(Chat(messages, "line 1", tools), ends_document=True)
    (window,) = ChatEncoder(tokenizer, stops, len(tokenizer), 200).tokenize([passage], Source())
    row = np.frombuffer(window, "<i4")
    return tokenizer.decode(np.where(row < 0, ~row, row)), tokenizer.decode(row[row >= 0])


TURNS = [
    {"role": "user", "content": "secret"},
    {"role": "assistant", "content": "one", "thought": "a long first thought."},
    {"role": "user", "content": "another secret, and a long one"},
    {"role": "assistant", "content": "two", "thought": "hm."},
]


@pytest.mark.parametrize(
    ("body", "learned"),
    [
        ("{{ m.thought if loop.last }}{{ m.content }}", "one<end>\nhm.two<end>\n"),
        ("{{ m.thought }}{{ m.content }}", "a long first thought.one<end>\nhm.two<end>\n"),
        (
            "{{ 'Be kind. ' if m.role == 'user' and loop.revindex < 3 }}{{ m.content }}",
            "one<end>\ntwo<end>\n",
        ),
    ],
)
def test_exactly_the_answers_count_however_the_template_treats_the_last_turn(base, body, learned):
    assert read_and_learned(base, TEMPLATE.replace("{{ m.content }}", body), TURNS)[1] == learned


def test_a_template_whose_answers_cannot_be_found_is_refused(base):
    size = "{{ messages|map(attribute='content')|join|length }}"
    with pytest.raises(UserError, match="does not keep the answers of line 1 apart"):
        read_and_learned(base, size + TEMPLATE + size, TURNS)
    with pytest.raises(UserError, match="asks for the last answer in line 1"):
        read_and_learned(base, TEMPLATE.replace("in messages", "in messages|reverse"), TURNS)


def test_an_answer_without_weight_does_not_count(base):
    assert (
        read_and_learned(base, TEMPLATE, [TURNS[0], TURNS[1] | {"weight": 0}, *TURNS[2:]])[1] == "two<end>\n"
    )
    with pytest.raises(UserError, match="`weight` 2"):
        read_and_learned(base, TEMPLATE, [TURNS[0], TURNS[1] | {"weight": 2}])


@pytest.mark.parametrize("form", ["lists", "strings", "table"])
def test_the_tools_beside_a_conversation_reach_its_prompt(base, tmp_path, form):
    tools = [{"name": "add", "takes": {"x": "int"}}, {"name": "say", "takes": {"words": "str"}}]
    write = json.dumps if form == "strings" else list
    record = {"messages": write(TURNS[:2]), "tools": write(tools)}
    if form == "table":
        table = pytest.importorskip("pyarrow").Table.from_pylist([record])
        pytest.importorskip("pyarrow.parquet").write_table(table, path := tmp_path / "a.parquet")
    else:
        (path := tmp_path / "a.jsonl").write_text(json.dumps(record))
    ((chat, _),) = read_passages(Source([path]), "messages")
    read, learned = read_and_learned(base, "{{ tools|tojson }}" + TEMPLATE, chat.messages, chat.tools)
    assert read.startswith(json.dumps(tools)) and learned == "one<end>\n"


@pytest.mark.parametrize("typed", [True, False])
def test_the_parts_of_a_table_whose_type_is_json_are_decoded_and_strings_are_not(tmp_path, typed):
    pa, arguments, tool = pytest.importorskip("pyarrow"), {"x": 1, "y": None}, {"name": "add"}
    call = {"role": "assistant", "tool_calls": [{"arguments": json.dumps(arguments)}]}
    calls = pa.list_(pa.struct({"arguments": pa.json_() if typed else pa.string()}))
    messages = pa.array([[call]]).cast(pa.list_(pa.struct({"role": pa.string(), "tool_calls": calls})))
    table = pa.table(
        {"messages": messages, "tools": pa.array([[json.dumps(tool)]]).cast(pa.list_(pa.json_()))}
    )
    pytest.importorskip("pyarrow.parquet").write_table(table, path := tmp_path / "a.parquet")
    ((chat, _),) = read_passages(Source([path]), "messages")
    assert chat.messages[0]["tool_calls"] == ([{"arguments": arguments}] if typed else call["tool_calls"])
    assert chat.tools == [tool]


def test_so_are_a_column_of_text_and_the_values_of_a_map(tmp_path):
    pa, text = pytest.importorskip("pyarrow"), 'One "line"\nand another'
    call = {"role": "assistant", "content": "", "arguments": [("x", "[1]")]}
    plain, typed = (
        pa.list_(
            pa.struct({"role": pa.string(), "content": pa.string(), "arguments": pa.map_(pa.string(), kind)})
        )
        for kind in (pa.string(), pa.json_())
    )
    columns = {
        "text": pa.array([json.dumps(text)], pa.json_()),
        "chat": pa.array([[call]], plain).cast(typed),
    }
    pytest.importorskip("pyarrow.parquet").write_table(pa.table(columns), path := tmp_path / "a.parquet")
    assert [passage for passage, _ in read_passages(Source([path]), "text")] == [text]
    ((chat, _),) = read_passages(Source([path]), "chat")
    assert dict(chat.messages[0]["arguments"]) == {"x": [1]}


@pytest.mark.parametrize("tools", [["calculator"], "a calculator", 3])
def test_tools_need_a_form_only_for_a_template_that_reads_them(base, tmp_path, tools):
    (path := tmp_path / "a.jsonl").write_text(json.dumps({"messages": TURNS[:2], "tools": tools}))
    ((chat, _),) = read_passages(Source([path]), "messages")
    assert read_and_learned(base, "No tools." + TEMPLATE, chat.messages, chat.tools)[1] == "one<end>\n"
    with pytest.raises(UserError, match="line 1"):
        read_and_learned(base, "{{ tools|tojson }}" + TEMPLATE, chat.messages, chat.tools)


@pytest.mark.parametrize("empty", ["[]", " [ ]\n", "null"])
def test_an_empty_first_conversation_does_not_turn_the_others_into_text(tmp_path, empty):
    lines = (json.dumps({"messages": value}) for value in (empty, json.dumps(TURNS)))
    (path := tmp_path / "a.jsonl").write_text("\n".join(lines))
    ((chat, _),) = read_passages(Source([path]), "messages")
    assert chat.messages == TURNS


def test_a_conversation_in_a_string_that_is_not_json_is_refused(tmp_path):
    (path := tmp_path / "a.jsonl").write_text(json.dumps({"messages": repr(TURNS)}))
    with pytest.raises(UserError, match=r"'messages' in line 1 .* is not a list in JSON"):
        list(read_passages(Source([path]), "messages"))


@pytest.mark.parametrize("gap", ["", "\n"])
@pytest.mark.parametrize("asks_again", [False, True])
def test_a_stop_token_that_begins_the_next_turn_is_learned(base, gap, asks_again):
    template = (
        "{% for m in messages %}{{ GAP + '<end>' if m.role == 'user' else '<start>' }}{{ m.content }}"
        "{% endfor %}{{ '<start>' if add_generation_prompt }}"
    ).replace("GAP", repr(gap))
    learned = read_and_learned(base, template, TURNS + TURNS[:asks_again], stops=[0])[1]
    assert learned == f"one{gap}<end>two{gap}<end>"


def test_an_answer_that_calls_a_tool_ends_as_the_tools_turn_begins(base):
    template = (
        "{% for m in messages %}{{ {'tool': '<end>', 'user': '<start>'}.get(m.role, ':') }}{{ m.content }}"
        "{{ m.tool_calls[0].name if m.tool_calls }}{% endfor %}{{ ':' if add_generation_prompt }}"
    )
    turns = [TURNS[0], TURNS[1] | {"tool_calls": [{"name": "add"}]}]
    assert read_and_learned(base, template, turns, stops=[0, 1])[1] == "oneadd<end>"
