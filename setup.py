"""Builds the native kernels. Everything else about the package is in pyproject.toml."""

import sys
from pathlib import Path

from setuptools import Extension, setup

# These come after a user's CFLAGS, so they win. Fused or reordered arithmetic would give this machine other
# bytes than its peers. The last two change no value: they let loops with sqrt and comparisons be vectorized.
EXACT = ["-fno-fast-math", "-ffp-contract=off", "-fno-math-errno", "-fno-trapping-math"]

# PyTorch for Linux uses the same OpenMP library, so the two share one pool of threads.
THREADS = ["-fopenmp"] if sys.platform == "linux" else []


def extension(name: str, flags: list[str]) -> Extension:
    native = Path("src", *name.split(".")).with_name("native")
    return Extension(
        name,
        sources=sorted(map(str, native.glob("*.c"))),
        depends=sorted(map(str, native.glob("*.h"))),
        extra_compile_args=["-std=c11", "-O3", "-g0", "-fvisibility=hidden", *EXACT, *flags],
        extra_link_args=["-fno-fast-math", *flags],
        define_macros=[("Py_LIMITED_API", "0x030B0000")],
        libraries=["m"],
        py_limited_api=True,
    )


setup(
    ext_modules=[
        extension("swarmgrad.numeric._kernels", []),
        extension("swarmgrad.tasks.exact._native", THREADS),
    ],
    options={"bdist_wheel": {"py_limited_api": "cp311"}},
)
