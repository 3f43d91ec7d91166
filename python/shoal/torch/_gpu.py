"""Delivers batches in pinned memory, or on a GPU, without copying them on the host.

The client receives large arrays into a few regions of memory that it uses again and again. Each
region is registered with CUDA the first time that it is seen, so later batches arrive in memory
that is already pinned. A GPU reads pinned memory asynchronously, so a batch is held here until the
GPU has finished with it. Only then may the client put another batch in its place.
"""

import ctypes
import functools
import os
import threading
import weakref
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import torch
from torch_geometric.data import Data

from .. import _native
from ..errors import InvalidArgument
from ..results import Batch

# Makes the memory count as pinned for every GPU of this process.
CU_MEMHOSTREGISTER_PORTABLE = 1


class Delivery:
    """Puts the tensors of each batch where the loader's `pin_memory` and `device` say."""

    def __init__(self, pin_memory: bool, device: Any) -> None:
        try:
            self._device = None if device is None else torch.device(device)
        except (RuntimeError, TypeError) as error:
            raise InvalidArgument(f"device must be a PyTorch device: {error}") from None
        self._is_cuda = self._device is not None and self._device.type == "cuda"
        if self._is_cuda and not torch.cuda.is_available():
            raise InvalidArgument(f"device={device!r} was asked for, but PyTorch finds no GPU")
        self._pin_memory = pin_memory and torch.cuda.is_available()
        self._streams: dict[int, torch.cuda.Stream] = {}

    def deliver(self, data: Data, batch: Batch) -> None:
        """Replaces the tensors of `data`, which was made from `batch`."""
        if self._is_cuda:
            self._copy_to_gpu(data, batch)
        elif self._device is not None:
            data.to(self._device)
        elif self._pin_memory:
            for array in _pin(data, batch):
                weakref.finalize(
                    array, _release, array.base, torch.cuda.current_device()
                ).atexit = False

    def _copy_to_gpu(self, data: Data, batch: Batch) -> None:
        """Copies on a side stream, so that the copy overlaps the training step that is running."""
        with torch.cuda.device(self._device):
            training = torch.cuda.current_stream()
            if training.device_index not in self._streams:
                self._streams[training.device_index] = torch.cuda.Stream()
            side = self._streams[training.device_index]

            def copy(tensor: torch.Tensor) -> torch.Tensor:
                if tensor.is_cuda:
                    return tensor.to(training.device)
                with torch.cuda.stream(side):
                    tensor = tensor.to(training.device, non_blocking=True)
                tensor.record_stream(training)
                return tensor

            arrays = _pin(data, batch)
            data.apply(copy)
            training.wait_stream(side)
            _pinned().hold_until(side.record_event(), arrays)


class _Pinned:
    """The regions that this process has registered with CUDA, and the arrays being copied."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._regions: dict[int, _native.Region] = {}
        self._copying: deque[tuple[torch.cuda.Event, list[Any]]] = deque()
        self.releaser = ThreadPoolExecutor(1, "shoal-release")
        try:
            self._driver: ctypes.CDLL | None = ctypes.CDLL("libcuda.so.1")
        except OSError:
            self._driver = None

    def pin(self, region: _native.Region | None) -> bool:
        """Registers a region if it is new, and says whether the GPU can now read it directly."""
        if region is None or self._driver is None:
            return False
        with self._lock:
            self._forget([old for old in self._regions.values() if not old.can_be_pinned()])
            if region.address not in self._regions and region.can_be_pinned():
                torch.cuda.current_stream().query()  # Gives this thread a CUDA context.
                address, size = ctypes.c_void_p(region.address), ctypes.c_size_t(region.size)
                if not self._driver.cuMemHostRegister_v2(
                    address, size, CU_MEMHOSTREGISTER_PORTABLE
                ):
                    self._regions[region.address] = region
            return region.address in self._regions

    def hold_until(self, copied: torch.cuda.Event, arrays: list[Any]) -> None:
        """Keeps `arrays` alive until the event completes, and releases those of finished events."""
        with self._lock:
            self._copying.append((copied, arrays))
            while self._copying and self._copying[0][0].query():
                self._copying.popleft()

    def forget_all(self) -> None:
        """Unregisters every region.

        A `fork` makes the regions copy-on-write, so their pages may move without CUDA knowing.
        """
        with self._lock:
            self._forget(list(self._regions.values()))

    def _forget(self, regions: list[_native.Region]) -> None:
        if regions and self._driver is not None:
            torch.cuda.synchronize()
            for region in regions:
                self._driver.cuMemHostUnregister(ctypes.c_void_p(region.address))
                del self._regions[region.address]


@functools.cache
def _pinned() -> _Pinned:
    pinned = _Pinned()
    os.register_at_fork(before=pinned.forget_all)
    return pinned


def _pin(data: Data, batch: Batch) -> list[Any]:
    """Pins the tensors of `data`, and returns the arrays of `batch` that were pinned in place."""
    arrays = [_whole(value) for value in vars(batch).values() if isinstance(value, np.ndarray)]
    ours = [array for array in arrays if isinstance(array.base, _native.Buffer)]
    in_place = [array for array in ours if _pinned().pin(array.base.region())]
    data.apply(lambda tensor: tensor if tensor.is_cuda else tensor.pin_memory())
    return in_place


def _whole(array: Any) -> Any:
    """The base array of this one, which stays alive as long as any view of it does."""
    return _whole(array.base) if isinstance(array.base, np.ndarray) else array


def _release(buffer: _native.Buffer, gpu: int) -> None:
    """Lets go of a buffer once the work that is now queued on any stream of the GPU is done."""
    _pinned().releaser.submit(lambda _buffer: torch.cuda.synchronize(gpu), buffer)
