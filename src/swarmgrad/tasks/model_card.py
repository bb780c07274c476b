"""The README.md of an exported model, in the form that Hugging Face's hub shows as its model card."""

import json
import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from math import inf
from pathlib import Path
from typing import NamedTuple

from swarmgrad.terminal import inert

FILE_NAME = "README.md"
MOST_LISTED = 100


class Contributor(NamedTuple):
    number: int
    name: str
    """As the member chose it. It may be empty."""
    batches: float
    """How many it has trained on."""


@dataclass(frozen=True)
class ModelCard:
    name: str
    run_id: str
    step: int
    state_hash: str
    loss: float | None = None
    """On held-out data, if it could be measured."""
    first_loss: float = inf
    contributors: Sequence[Contributor] = ()
    credited_step: int = 0
    """The step up to which their work is counted."""
    base_model: str = ""
    """For a fine-tune, the name of the model that it began from."""
    is_average: bool = False
    """Whether the weights are the moving average, and so not those that the hash covers."""
    options: Sequence[str] = ()
    """Those of `export` that shaped the weights, such as --merge."""

    def write(self, folder: Path) -> None:
        """Adds the card to an export, unless the task has written one of its own."""
        if not (path := folder / FILE_NAME).exists():
            is_adapter = (folder / "adapter_config.json").exists()
            library = "peft" if is_adapter else "transformers" if (folder / "config.json").exists() else ""
            lines = (
                *self._metadata(library),
                *self._facts(),
                *_loading(folder),
                *self._contributors(),
                *self._verifying(),
            )
            path.write_text("\n".join(lines) + "\n", encoding="utf-8")

    def _metadata(self, library: str) -> Iterator[str]:
        yield "---"
        if library:
            yield from (f"library_name: {library}", "pipeline_tag: text-generation")
        if re.fullmatch(r"[\w.-]+/[\w.-]+", self.base_model, re.ASCII):  # The hub refuses any other name.
            yield f"base_model: {json.dumps(self.base_model)}"
        yield from ("tags:", "- swarmgrad", "---", "")

    def _facts(self) -> Iterator[str]:
        base = _code(self.base_model)
        origin = f"fine-tuned this model from {base}" if base else "trained this model"
        yield from (f"# {_code(self.name)}", "", f"A swarm of peers {origin} with swarmgrad.", "")
        yield from ("| | |", "|---|---|", f"| Run | `{self.run_id}` |", f"| Step | {self.step:,} |")
        yield f"| State hash | `{self.state_hash}` |"
        if self.loss is not None:
            start = f", from {self.first_loss:.3g} at the run's start" if self.first_loss < inf else ""
            yield f"| Held-out loss | {self.loss:.3g}{start} |"
        if self.is_average:
            yield from ("", "The weights are the moving average of the parameters up to this step.")

    def _contributors(self) -> Iterator[str]:
        working = [each for each in self.contributors if each.batches]
        if not working:
            return
        working.sort(key=lambda each: (-each.batches, each.number))
        yield from ("", "## Contributors", "")
        yield f"The run's ledger credits this work up to step {self.credited_step:,}."
        yield "All members of a crew compute the same batches, and each of them is credited with those."
        yield "Members chose their own names."
        yield from ("", "| Member | Name | Batches trained on |", "|---|---|---|")
        for number, name, batches in working[:MOST_LISTED]:
            yield f"| {number} | {_code(name) or 'no name given'} | {batches:,.0f} |"
        if rest := working[MOST_LISTED:]:
            yield f"| {len(rest):,} more | | {sum(each.batches for each in rest):,.0f} |"

    def _verifying(self) -> Iterator[str]:
        yield from ("", "## Verifying", "")
        yield "With the folder of a peer that holds this step, check the ledger and export the step again:"
        yield from ("", "```sh", "swarmgrad verify PEER_FOLDER")
        yield from (
            " ".join([f"swarmgrad export PEER_FOLDER again --step {self.step}", *self.options]),
            "```",
            "",
        )
        yield "The export must print the state hash above, and its weights must equal these."


def _loading(folder: Path) -> Iterator[str]:
    """transformers' own loader ignores the commit that an adapter names, and takes the newest."""
    if not (path := folder / "adapter_config.json").exists():
        return
    if found := re.search(rb'"revision": "([0-9a-f]{40})"', path.read_bytes()):
        yield from ("", "## Loading", "")
        yield f"This adapter fits only commit `{found[1].decode()}` of its base, which peft's loader fetches:"
        yield from ("", "```python", "from peft import AutoPeftModelForCausalLM", "")
        yield from ('model = AutoPeftModelForCausalLM.from_pretrained("THIS_FOLDER")', "```")


def _code(text: str) -> str:
    """Strangers chose the names. As code, a name can neither hold a link nor leave its table cell."""
    safe = re.sub(r"[`|\\<>]", "_", inert(text)).strip()
    return f"`{safe}`" if safe else ""
