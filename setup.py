"""Builds the native kernels. Everything else about the package is in pyproject.toml."""

from pathlib import Path

from setuptools import Extension, setup

NATIVE = Path("src/swarmgrad/numeric/native")

# These come after a user's CFLAGS, so they win. Fused or reordered arithmetic would give this machine other
# bytes than its peers. The last two change no value: they let loops with sqrt and comparisons be vectorized.
EXACT = ["-fno-fast-math", "-ffp-contract=off", "-fno-math-errno", "-fno-trapping-math"]

kernels = Extension(
    "swarmgrad.numeric._kernels",
    sources=sorted(map(str, NATIVE.glob("*.c"))),
    depends=sorted(map(str, NATIVE.glob("*.h"))),
    extra_compile_args=["-std=c11", "-O3", "-g0", "-fvisibility=hidden", *EXACT],
    extra_link_args=["-fno-fast-math"],
    define_macros=[("Py_LIMITED_API", "0x030B0000")],
    libraries=["m"],
    py_limited_api=True,
)

setup(ext_modules=[kernels], options={"bdist_wheel": {"py_limited_api": "cp311"}})
