"""The files that come with a Hugging Face model's weights: its configurations and its tokenizer.

They travel as `transformers` wrote them, and an export writes them back. A stranger chose them, so their
names are checked, and the settings that name code are taken out.
"""

import json
import re
from pathlib import Path
from typing import Any

from swarmgrad.errors import UserError

Files = dict[str, bytes]
"""Contents by relative path."""

CONFIG, GENERATION, TOKENIZER = "config.json", "generation_config.json", "tokenizer.json"
CODE_KEYS = (
    "auto_map",
    "custom_pipelines",
    "quantization_config",
    "transformers_weights",
    "trust_remote_code",
)
PROCESSORS = "processor_config.json", "preprocessor_config.json", "video_preprocessor_config.json"
"""A model that also takes images or sound cannot be served without those that its source has."""
_SETTINGS = (CONFIG, GENERATION, "tokenizer_config.json", *PROCESSORS)
_DATA = re.compile(
    r"(tokenizer|added_tokens|special_tokens_map|vocab)\.json|\w[\w.-]*\.(txt|model)"
    r"|chat_template\.jinja|additional_chat_templates/\w[\w .-]*\.jinja"
)
_SPECIAL_FLOAT = "__float__"
"""The key under which `transformers` writes an infinity."""


def is_carried(name: str) -> bool:
    return name in _SETTINGS or _DATA.fullmatch(name) is not None


def read_files(folder: Path) -> Files:
    paths = {path.relative_to(folder).as_posix(): path for path in sorted(folder.rglob("*"))}
    return {name: _made_safe(name, path.read_bytes()) for name, path in paths.items() if is_carried(name)}


def write_files(files: Files, folder: Path) -> None:
    for name, content in files.items():
        if not is_carried(name):
            raise UserError(
                f"the run's model comes with a file {name!r}, which no model needs: do not trust it"
            )
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(_made_safe(name, content))


def untied(config: bytes) -> bytes:
    """The configuration for a head that differs from the embedding, which some loaders would else drop."""

    def untie(settings: dict[str, Any]) -> dict[str, Any]:
        return settings | {"tie_word_embeddings": False} if "tie_word_embeddings" in settings else settings

    return json.dumps(json.loads(config, object_hook=untie)).encode()


def without_code(setting: Any) -> Any:
    """A configuration without the keys through which transformers can be made to fetch code."""
    if isinstance(setting, list):
        return [without_code(item) for item in setting]
    if not isinstance(setting, dict) or setting.keys() == {_SPECIAL_FLOAT}:
        return setting
    return {
        key: without_code(value)
        for key, value in setting.items()
        if not (key in CODE_KEYS or key.startswith("_") or "implementation" in key)
    }


def _made_safe(name: str, content: bytes) -> bytes:
    if name not in _SETTINGS:
        return content
    try:
        return json.dumps(without_code(json.loads(content)), indent=2).encode() + b"\n"
    except ValueError as error:
        raise UserError(f"the model's {name} is not JSON ({error}): get the run file again") from error
