"""The large libraries that only some tasks need."""

import sys
from importlib.metadata import PackageNotFoundError, version
from importlib.util import find_spec

from swarmgrad.errors import UserError

EXTRA_THAT_INSTALLS = {"torch": "torch", "transformers": "hf", "pyarrow": "hf", "peft": "hf"}
NUMERIC_LIBRARIES = ("numpy", "torch", "torchvision", "transformers", "tokenizers")


def installed_version(library: str) -> str:
    try:
        return version(library)
    except PackageNotFoundError:
        return "none"


def loaded_versions() -> dict[str, str]:
    """Of the libraries that this process has imported, and that may change a task's results."""
    return {library: installed_version(library) for library in NUMERIC_LIBRARIES if library in sys.modules}


def require(*modules: str) -> None:
    """Fail with the install command unless `modules` are installed. Imports nothing, so it is quick."""
    for module in modules:
        if find_spec(module) is None:
            raise missing_module(module)


def missing_module(module: str) -> UserError:
    extra = EXTRA_THAT_INSTALLS.get(module)
    remedy = f"in swarmgrad's source, run pip install '.[{extra}]'" if extra else "install it if you trust it"
    return UserError(f"this task needs the module {module}: {remedy}")
