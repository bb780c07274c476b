"""Every peer's side of the `hf` task: from shards to a model, without the hub."""

import json
import tempfile
import warnings
from collections.abc import Sequence
from contextlib import ExitStack
from fnmatch import fnmatchcase
from pathlib import Path
from typing import Any, NoReturn

import numpy as np
import torch
import transformers
from huggingface_hub.errors import StrictDataclassError
from tokenizers import Tokenizer
from torch import Tensor, nn
from torch.overrides import TorchFunctionMode
from transformers import AutoConfig, AutoModelForCausalLM, PreTrainedModel
from transformers.integrations import hub_kernels
from transformers.utils import logging

from swarmgrad.errors import UserError
from swarmgrad.tasks.base import Vector
from swarmgrad.tasks.builtin.hf_adapter import merge_into, save_adapter
from swarmgrad.tasks.builtin.hf_files import CONFIG, GENERATION, TOKENIZER, Files, untied, write_files
from swarmgrad.tasks.builtin.hf_layers import fuse_layers
from swarmgrad.tasks.builtin.hf_options import ALL_LINEAR, HfOptions, Lora
from swarmgrad.tasks.builtin.hf_shards import read_model
from swarmgrad.tasks.builtin.language_model import (
    LanguageModelTask,
    cross_entropy,
    printable,
    read_and_predicted,
)
from swarmgrad.tasks.data.corpus import PADDING, Corpus
from swarmgrad.tasks.factory import Setup
from swarmgrad.terminal import make_inert

SAMPLE_TOKENS = 48
ROUNDING_ERROR = 1e-4
ADAPTER_FOLDER = "adapter"


def distinct_tensors(model: nn.Module) -> dict[str, Tensor]:
    """What a checkpoint holds, with each tied tensor once."""
    saved = model.state_dict().keys()
    named = (*model.named_parameters(), *model.named_buffers())
    return {name: tensor.detach() for name, tensor in named if name in saved}


def longest_context(model: PreTrainedModel) -> int | None:
    return getattr(model.config.get_text_config(), "max_position_embeddings", None)


def freeze(model: nn.Module, patterns: Sequence[str]) -> None:
    named = dict(model.named_parameters(remove_duplicate=False))
    for pattern in patterns:
        matches = [name for name in named if fnmatchcase(name, pattern)]
        if not matches:
            raise UserError(f"`freeze` has {pattern!r}, which matches no name like {next(iter(named))!r}")
        for name in matches:
            named[name].requires_grad_(False)


def adapt(model: PreTrainedModel, lora: Lora, base: str) -> None:
    """Freeze the model and give it an adapter."""
    from peft import LoraConfig

    targets = list(lora.targets) or ALL_LINEAR
    config = LoraConfig(
        task_type="CAUSAL_LM",
        r=lora.rank,
        lora_alpha=lora.alpha,
        lora_dropout=lora.dropout,
        target_modules=targets,
        exclude_modules=None if lora.targets else _routers(model) or None,
    )
    model.name_or_path = base
    layers = [name for name, _ in model.named_modules()]
    unknown = [end for end in lora.targets if not any(f".{name}".endswith(f".{end}") for name in layers)]
    try:
        with warnings.catch_warnings(action="ignore"):  # Of settings that it corrects by itself.
            model.add_adapter(config)
    except ValueError as error:
        raise UserError(f"this model takes no such adapter ({str(error)[:200]!r}): change `lora`") from error
    finally:
        # peft takes the names that experts had before they were fused, and moves them to its parameters.
        for target in unknown:
            if not config.target_parameters or target in (config.target_modules or ()):
                raise UserError(
                    f"`lora.targets` has {target!r}, which ends no name like {layers[len(layers) // 2]!r}"
                )


def _routers(model: PreTrainedModel) -> list[str]:
    """The linear layers that also choose experts. They return several tensors, which peft cannot adapt."""
    linear = {layer: name for name, layer in model.named_modules() if isinstance(layer, nn.Linear)}
    unusual, found = [layer for layer in linear if type(layer) is not nn.Linear], set()

    def note(layer: Any, arguments: object, output: object) -> None:
        if not isinstance(output, Tensor):
            found.add(linear[layer])

    if unusual:
        with ExitStack() as undo, torch.no_grad():
            undo.callback(model.train, model.training)
            for layer in unusual:
                undo.enter_context(layer.register_forward_hook(note))
            forward(model.train(False), torch.tensor([[3, 4]]))
    return sorted(found)


def forbid_downloaded_code() -> None:
    """Some models fetch and import a GPU kernel if they can, and use plain PyTorch if not."""

    def refuse(*arguments: object, **options: object) -> NoReturn:
        raise FileNotFoundError("swarmgrad never downloads code")

    hub_kernels.get_kernel = refuse


def keep_weights_still(model: PreTrainedModel) -> None:
    """To evaluate, RWKV divides its weights in place. That only guards half precision against overflow."""
    if getattr(model.config, "rescale_every", 0):
        model.config.rescale_every = 0


class _WithoutRandomWeights(TorchFunctionMode):
    """Drawing weights takes most of a build's time, and only one thread. Buffers are made as usual."""

    DRAWS = "normal_", "uniform_", "kaiming_uniform_"
    """By name, since transformers puts wrappers in place of torch's functions while it builds."""

    def __torch_function__(self, func: Any, types: object, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        is_draw = getattr(func, "__name__", "") in self.DRAWS
        if is_draw and isinstance(weight := args[0] if args else kwargs["tensor"], nn.Parameter):
            weight.detach().zero_()
            return weight
        return func(*args, **kwargs)


def build_model(files: Files, tensor_bytes: dict[str, int]) -> PreTrainedModel:
    """The founder's model, without its weights. Raises ValueError if this transformers builds another."""
    forbid_downloaded_code()
    for handler in logging.get_logger().handlers:
        handler.addFilter(make_inert)
    try:
        with tempfile.TemporaryDirectory() as folder:
            write_files({CONFIG: files[CONFIG]}, Path(folder))
            config = AutoConfig.from_pretrained(folder, trust_remote_code=False, local_files_only=True)
        # Torch's fused attention draws its own dropout masks, which differ between devices.
        with _WithoutRandomWeights():
            model: PreTrainedModel = AutoModelForCausalLM.from_config(  # type: ignore[no-untyped-call]
                config, dtype=torch.float32, attn_implementation="eager", trust_remote_code=False
            )
    except (TypeError, KeyError, StrictDataclassError) as error:
        raise ValueError(str(error)) from error
    keep_weights_still(model)
    # Where a checkpoint has two weights that its configuration ties, transformers leaves them apart.
    tied = dict(model.named_parameters(remove_duplicate=False)).keys() - distinct_tensors(model).keys()
    for name in tied & tensor_bytes.keys():
        owner, _, attribute = name.rpartition(".")
        setattr(model.get_submodule(owner), attribute, nn.Parameter(model.get_parameter(name).clone()))
    built = {name: tensor.nbytes for name, tensor in distinct_tensors(model).items()}
    if differing := built.items() ^ tensor_bytes.items():
        raise ValueError(f"{min(differing)[0]!r} does not fit")
    return model


def forward(model: PreTrainedModel, tokens: Tensor, mask: Tensor | None = None, **options: Any) -> Any:
    mask = torch.ones_like(tokens) if mask is None else mask
    return model(input_ids=tokens, attention_mask=mask, use_cache=False, return_dict=True, **options)


@torch.no_grad()
def trial_scores(model: PreTrainedModel) -> Tensor:
    """The model's scores on two short rows that begin alike."""
    scores: Tensor = forward(model, torch.tensor([[3, 4], [3, 5]], device=model.device)).logits
    return scores.cpu()


def differ(one: Tensor, other: Tensor) -> bool:
    return bool((one - other).norm() > ROUNDING_ERROR * one.norm())


def as_list(tokens: int | list[int] | None) -> list[int]:
    """A configuration may give no end token, one, or several."""
    return tokens if isinstance(tokens, list) else [] if tokens is None else [tokens]


class HfTask(LanguageModelTask[PreTrainedModel]):
    def __init__(self, setup: Setup, options: HfOptions) -> None:
        self._setup = setup
        self._options = options
        self._merges = False
        if not setup.shards:
            raise UserError("the run file lists no shards for its model: get it again")
        # Only an export needs all the files, but an export is offline and cannot fetch them.
        self._manifest, self._files = read_model(setup.shard)
        corpus = Corpus(setup, options.context + 1, self._manifest.shards)
        super().__init__(setup, self._pretrained, corpus, options)
        fuse_layers(self._model)
        self.portable_initial = not options.lora
        self._usual_experts = self._model.config._experts_implementation

    def set_arithmetic(self, *, exact: bool) -> None:
        super().set_arithmetic(exact=exact)
        # Fused attention cannot cap its scores.
        capped = getattr(self._model.config.get_text_config(), "attn_logit_softcapping", None)
        if not capped and self._model._supports_sdpa and self._model._can_set_attn_implementation():
            self._model.set_attn_implementation("sdpa" if exact else "eager")
        # Grouped products take another path on each kind of device, and have no float64.
        self._model.set_experts_implementation("eager" if exact or self.in_float64 else self._usual_experts)

    def widen(self) -> None:
        super().widen()
        self.set_arithmetic(exact=False)

    def recompute_activations(self, wanted: bool) -> None:
        model = self._model
        kind = "activation" if hasattr(model, "activation_checkpointing_enable") else "gradient"
        if model.supports_gradient_checkpointing and wanted != getattr(model, f"is_{kind}_checkpointing"):
            if wanted:
                options = {f"{kind}_checkpointing_kwargs": {"use_reentrant": False}}
                getattr(model, f"{kind}_checkpointing_enable")(**options)
            else:
                getattr(model, f"{kind}_checkpointing_disable")()

    def token_layers(self, model: PreTrainedModel) -> list[nn.Module | None]:
        return [model.get_input_embeddings(), model.get_output_embeddings()]  # type: ignore[no-untyped-call]

    def logits(self, model: PreTrainedModel, tokens: Tensor) -> Tensor:
        scores: Tensor = forward(model, tokens).logits
        return scores

    def window_loss(self, model: PreTrainedModel, windows: Tensor) -> Tensor:
        """The model's own loss, which may add terms such as the balance of its experts."""
        (tokens, targets), asked = read_and_predicted(windows), []

        def next_token_loss(logits: Tensor, *arguments: object, **options: object) -> Tensor:
            asked.append(True)
            return cross_entropy(logits.view(*targets.shape, -1), targets)

        # Padding follows all that is predicted, so only the balance of experts would notice it.
        balances = self.revised and getattr(model.config.get_text_config(), "output_router_logits", False)
        mask = (windows != PADDING).flip(1).cumsum(1).flip(1).clamp(max=1)[:, :-1] if balances else None
        usual, model.loss_function = model.loss_function, next_token_loss
        try:
            output = forward(model, tokens, mask, labels=tokens.contiguous())
        finally:
            model.loss_function = usual
        # Older architectures have no loss to plug in, and some of them expect their labels shifted.
        loss: Tensor = output.loss if asked else cross_entropy(output.logits, targets)
        return loss

    def sample(self, parameters: Vector) -> str:
        tokens = self.continue_held_out(parameters, SAMPLE_TOKENS)
        return printable(Tokenizer.from_buffer(self._files[TOKENIZER]).decode(tokens))

    def merge_adapter(self) -> None:
        self._merges = True

    def tensors(self, parameters: Vector) -> dict[str, Vector]:
        if not (self._options.lora and self._merges):
            return super().tensors(parameters)
        with self.model_at(parameters) as model:
            return {name: x.contiguous().numpy() for name, x in self._merged(model).state_dict().items()}

    def export(self, parameters: Vector, folder: Path) -> None:
        """The folder never holds the base's own weights, which a loader could take for the trained model."""
        logging.disable_progress_bar()  # type: ignore[no-untyped-call]
        files, revision = dict(self._files), self._options.revision or None
        try:
            folder.mkdir(parents=True, exist_ok=True)
            with self.model_at(parameters) as model:
                if self._options.lora and not self._merges and self._hub_has_the_rest:
                    save_adapter(model, folder, revision)
                    del files[CONFIG]  # It would make transformers look here for the base's weights.
                else:
                    if self._options.lora:
                        save_adapter(model, folder / ADAPTER_FOLDER, revision)
                    whole = self._merged(model) if self._options.lora else model
                    whole.save_pretrained(folder)
                    if _has_own_head(whole):
                        files[CONFIG] = untied(files[CONFIG])
            write_files(files, folder)
        except OSError as error:
            raise UserError(f"cannot write the model ({error}): choose another folder") from error

    @property
    def _hub_has_the_rest(self) -> bool:
        """Whether the adapter alone is enough. Loaders take all else from its base, even where to stop."""
        if not self._base_name or self._options.tokenizer not in ("", self._base_name):
            return False
        if self._manifest.needs_whole is True:
            return False
        # The first stop is the one that the data teaches.
        taught = as_list(json.loads(self._files.get(GENERATION, "{}")).get("eos_token_id"))[:1]
        usual = getattr(self._model.config.get_text_config(), "eos_token_id", None)
        return set(taught) <= set(as_list(usual))

    def _merged(self, adapted: PreTrainedModel) -> PreTrainedModel:
        (merged := merge_into(self._base(), adapted)).train(False)
        if differ(trial_scores(adapted), trial_scores(merged)):
            raise UserError(
                "merged with its adapter, this model would give other scores than it was trained to: "
                "export to a .safetensors file without --merge, which keeps the two apart"
            )
        return merged

    def _ships(self, name: str) -> bool:
        return name.replace(".base_layer.", ".") not in self._manifest.tensor_bytes

    @property
    def _base_name(self) -> str:
        """Its name on the hub, if it has one. That of a folder could mean any model on another machine."""
        return self._options.model if "/" in self._options.model else ""

    def _pretrained(self) -> PreTrainedModel:
        model = self._base()
        freeze(model, self._options.freeze)
        if self._options.lora:
            adapt(model, self._options.lora, self._base_name)
        return model

    def _base(self) -> PreTrainedModel:
        try:
            model = build_model(self._files, self._manifest.tensor_bytes)
        except ValueError as error:
            founders = json.loads(self._files.get(CONFIG, "{}")).get("transformers_version")
            raise UserError(
                f"transformers {transformers.__version__} builds another model than the founder's: "
                f"install the founder's version, {founders}"
            ) from error
        self._fill(distinct_tensors(model))
        return model

    def _fill(self, tensors: dict[str, Tensor]) -> None:
        """Pour the tensors' shards into `tensors`, one shard in memory at a time."""
        shards = map(self._setup.shard, range(self._manifest.first_tensor_shard, len(self._setup.shards)))
        source = np.empty(0, np.uint8)
        for name in self._manifest.tensor_bytes:
            target = tensors[name].view(-1)
            stored = target.bfloat16() if name in self._manifest.halved else target
            unfilled = stored.view(torch.uint8).numpy()
            while len(unfilled):
                if not len(source):
                    source = np.frombuffer(next(shards), np.uint8)
                count = min(len(source), len(unfilled))
                unfilled[:count] = source[:count]
                unfilled, source = unfilled[count:], source[count:]
            target.copy_(stored)


def _has_own_head(model: Any) -> bool:
    head = model.get_output_embeddings()
    return head is not None and head.weight.data_ptr() != model.get_input_embeddings().weight.data_ptr()
