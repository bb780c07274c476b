"""The kinds of failure that the rest of the package tells apart."""

import errno
import re

_DEVICE_WORDS = re.compile(
    r"DefaultCPUAllocator|bad_alloc|out of memory|unable to find (an engine|a valid cuDNN)|Triton Error"
    r"|\b(CUDA|HIP|cuDNN|cuFFT|cuSOLVER|NVML)( driver)? error|\b(cu|hip|roc|miopen)[a-z]*_?status_?[a-z]"
    r"|UR_RESULT_ERROR",
    re.IGNORECASE,
)
_LASTING_WORDS = re.compile(
    "device-side assert triggered|illegal (memory access|instruction)|misaligned address"
    "|unspecified launch failure|launch timed out|uncorrectable"
)


class UserError(Exception):
    """Something that the person running swarmgrad can fix. The message is one line and says how."""


class Diverged(UserError):
    """Training has blown up, and more steps would not mend the model."""


class Inexact(UserError):
    """A task's gradients cannot have the same bytes on every machine. `obstacle` says why, in a clause."""

    def __init__(self, obstacle: str, remedy: str = 'avoid that, or found a run with arithmetic = "float64"'):
        super().__init__(obstacle, remedy)
        self.obstacle, self._remedy = obstacle, remedy

    def __str__(self) -> str:
        return f"the task's gradients cannot be exact, because {self.obstacle}: {self._remedy}"


class Invalid(Exception):
    """Bytes from another peer, or from a damaged ledger, break a rule of the protocol."""


class DiskError(OSError):
    """A peer's own folder could not be read or written. Nothing is lost, and the same call may work later."""

    @property
    def is_full(self) -> bool:
        return self.errno in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)

    @property
    def remedy(self) -> str:
        if self.is_full:
            return "free some space"
        if self.errno in (errno.EMFILE, errno.ENFILE):
            return "raise the limit on open files"
        if self.errno in (errno.EACCES, errno.EPERM, errno.EROFS):
            return "make the folder writable"
        return "check the disk"


def is_machines_fault(error: BaseException) -> bool:
    """Whether a task's error came from the memory or the device, and so says nothing about its batch.

    Only PyTorch's allocator calls a full device by that name. The driver, Triton, cuBLAS and cuDNN then fail
    in words of their own, mostly as a plain RuntimeError.
    """
    kind = type(error)
    return (
        isinstance(error, MemoryError)
        or (isinstance(error, OSError) and error.errno == errno.ENOMEM)
        or kind.__name__ in ("OutOfMemoryError", "AcceleratorError", "CudaError")
        or kind.__module__.partition(".")[0] == "triton"
        or (isinstance(error, RuntimeError) and bool(_DEVICE_WORDS.search(str(error))))
        or (error.__cause__ is not None and is_machines_fault(error.__cause__))
    )


def has_lost_device(error: BaseException) -> bool:
    """After one of these the driver refuses all work until the process ends."""
    return is_machines_fault(error) and bool(_LASTING_WORDS.search(str(error)))


def describe(error: BaseException) -> str:
    """One line for a person. An error that swarmgrad did not word is named by its type."""
    if isinstance(error, DiskError):
        return f"cannot use the disk ({error}): {error.remedy}"
    if isinstance(error, MemoryError):
        return "out of memory: close other programs, or use a smaller model"
    if isinstance(error, UserError | Invalid | OSError):
        return str(error)
    return f"{type(error).__name__}: {error}"
