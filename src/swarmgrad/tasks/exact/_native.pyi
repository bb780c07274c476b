def builds() -> list[str]:
    """The builds that this processor can run. The last is the fastest."""

def call(build: int, kernel: int, arguments: bytes, threads: int, /) -> None: ...
