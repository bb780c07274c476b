"""The kernels in Triton, for NVIDIA GPUs. Importing this package needs Triton."""

from swarmgrad.tasks.exact.gpu.launch import GpuKernels, start_triton

__all__ = ["GpuKernels", "start_triton"]
