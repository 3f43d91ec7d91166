"""Delivers batches in pinned memory, or on a GPU, without copying them on the host.

The client receives large arrays into a few regions of memory that it uses again and again. Each
region is registered with CUDA the first time that it is seen, so later batches arrive in memory
that is already pinned. A GPU reads pinned memory asynchronously, so a batch is held here until the
GPU has finished with it. Only then may the client put another batch in its place.

A loader that pins its batches has regions of its own. No other read ever gets registered memory,
which nothing would hold for the GPU.
"""

import atexit
import ctypes
import functools
import os
import queue
import threading
import weakref
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import numpy as np
import torch
from torch_geometric.data import Data

from .. import _checks, _native
from .._scattered import Scattered
from ..errors import InvalidArgument, warn
from ..results import Drawn
from ._assembly import assemble
from ._stores import store

# Makes the memory count as pinned for every GPU of this process.
CU_MEMHOSTREGISTER_PORTABLE = 1
# A trainer that has dropped this many arrays which a GPU may still read waits for that GPU.
MAX_DROPPED = 12
# How often the regions of loaders that are gone are looked for.
SWEEP_SECONDS = 1.0


class Delivery:
    """Puts the tensors of each batch where the loader's `pin_memory` and `device` say."""

    def __init__(self, pin_memory: bool, device: Any, cache_bytes: int | None) -> None:
        try:
            self._device = None if device is None else torch.device(device)
        except (RuntimeError, TypeError) as error:
            raise InvalidArgument(f"device must be a PyTorch device: {error}") from None
        self._is_cuda = self._device is not None and self._device.type == "cuda"
        if self._is_cuda and not torch.cuda.is_available():
            raise InvalidArgument(f"device={device!r} was asked for, but PyTorch finds no GPU")
        self._pin_memory = pin_memory and device is None and torch.cuda.is_available()
        self.pins = self._is_cuda or self._pin_memory
        if cache_bytes is not None:
            if device is None:
                raise InvalidArgument("device_cache_bytes needs a device")
            cache_bytes = _checks.integer("device_cache_bytes", cache_bytes)
        self.cache_bytes = cache_bytes
        self._streams: dict[int, torch.cuda.Stream] = {}

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {"_streams": {}}

    def deliver(self, data: Data, batch: Drawn) -> None:
        """Replaces the tensors of `data`, which was made from `batch`."""
        if self._is_cuda:
            self._copy_to_gpu(data, batch)
        elif self._device is not None:
            _assemble(data, batch, lambda it: assemble(it, lambda rows: rows.to(self._device)))
            data.to(self._device)
        elif self._pin_memory:
            arrays = self._pin(batch)
            data.apply(lambda tensor: tensor if tensor.is_cuda else tensor.pin_memory())
            _pinned().hold_once_dropped(arrays)

    def _pin(self, batch: Drawn) -> list[Any]:
        """Pins those arrays of `batch` that can be pinned in place, and returns them."""
        _pinned().users.add(self)
        arrays = [_whole(value) for value in batch._arrays()]
        ours = [array for array in arrays if isinstance(array.base, _native.Buffer)]
        return [array for array in ours if _pinned().pin(array.base.region())]

    def _copy_to_gpu(self, data: Data, batch: Drawn) -> None:
        """Copies on a side stream, so that the copy overlaps the training step that is running."""
        with torch.cuda.device(self._device):
            training = torch.cuda.current_stream()
            if training.device_index not in self._streams:
                self._streams[training.device_index] = torch.cuda.Stream()
            side = self._streams[training.device_index]
            # The cached rows stay on the GPU that was the current one for the first batch.
            home = next(iter(self._streams.values()))

            def copy(tensor: torch.Tensor) -> torch.Tensor:
                if tensor.is_cuda:
                    return tensor.to(training.device)
                with torch.cuda.stream(side):
                    tensor = _send(tensor)
                tensor.record_stream(training)
                return tensor

            def assemble_at_home(scattered: Scattered) -> torch.Tensor:
                reader = torch.cuda.current_stream(home.device)
                with torch.cuda.device(home.device), torch.cuda.stream(home):
                    x = assemble(scattered, _send)
                reader.wait_stream(home)
                side.wait_stream(home)
                x.record_stream(reader)
                return x

            arrays = self._pin(batch)
            try:
                _assemble(data, batch, assemble_at_home)
                data.apply(copy)
            finally:
                # Even if the batch is lost, its rows may be on their way into the cache.
                _pinned().hold_until(side.record_event(), arrays)
            training.wait_stream(side)


def _send(tensor: torch.Tensor) -> torch.Tensor:
    return tensor.pin_memory().cuda(non_blocking=True)


def _assemble(data: Data, batch: Drawn, make: Callable[[Scattered], torch.Tensor]) -> None:
    for node_type, part in batch._parts()[0].items():
        for name, rows in part.features.items():
            if isinstance(rows, Scattered):
                store(data, node_type)[name] = make(rows)


class _Pinned:
    """The regions that this process has registered with CUDA, and the arrays being copied."""

    def __init__(self) -> None:
        self.users = weakref.WeakSet[Delivery]()
        self._lock = threading.Lock()
        self._regions: dict[int, _native.Region] = {}
        self._copying: deque[tuple[torch.cuda.Event, list[Any]]] = deque()
        # Finalizers add to this. They can interrupt any code, so they must take no lock.
        self._dropped = queue.SimpleQueue[_native.Buffer | None]()
        try:
            self._driver: Any = ctypes.CDLL("libcuda.so.1")
        except OSError:
            self._driver = None
        self._is_ending = False
        self._releaser = threading.Thread(target=self._run, name="shoal-release", daemon=True)
        self._releaser.start()
        atexit.register(self._end)
        unlock = self._lock.release
        os.register_at_fork(before=self._before_fork, after_in_parent=unlock, after_in_child=unlock)

    def pin(self, region: _native.Region | None) -> bool:
        """Registers a region if it is new, and says whether the GPU can now read it directly."""
        if region is None or self._driver is None:
            return False
        with self._lock:
            self._forget_unusable()
            if region.address not in self._regions and region.can_be_pinned():
                torch.cuda.current_stream().query()  # Gives this thread a CUDA context.
                address, size = ctypes.c_void_p(region.address), ctypes.c_size_t(region.size)
                code = self._driver.cuMemHostRegister_v2(address, size, CU_MEMHOSTREGISTER_PORTABLE)
                if code:
                    problem = f"CUDA could not pin a batch's memory (error {code})"
                    warn(RuntimeWarning(f"{problem}, so the batch is copied once more"))
                else:
                    self._regions[region.address] = region
            return region.address in self._regions

    def hold_until(self, copied: torch.cuda.Event, arrays: list[Any]) -> None:
        """Keeps `arrays` alive until the event completes, and releases those of finished events."""
        with self._lock:
            self._copying.append((copied, arrays))
            self._release_copied()

    def hold_once_dropped(self, arrays: list[Any]) -> None:
        """Keeps each array's memory until the GPUs have done all that was queued while it lived."""
        for array in arrays:
            weakref.finalize(array, self._dropped.put, array.base).atexit = False
        if self._dropped.qsize() >= MAX_DROPPED:
            self._release_dropped([])

    def _release_copied(self) -> None:
        while self._copying and self._copying[0][0].query():
            self._copying.popleft()

    def _release_dropped(self, buffers: list[_native.Buffer | None]) -> None:
        """Lets go of `buffers` and of all others that have been dropped, after one wait."""
        try:
            with suppress(queue.Empty):
                while True:
                    buffers.append(self._dropped.get_nowait())
            self._synchronize()
            buffers.clear()
        finally:
            for buffer in buffers:
                self._dropped.put(buffer)

    def _synchronize(self) -> None:
        """Waits for every GPU that this process uses, since the script may copy to any of them."""
        for gpu in range(torch.cuda.device_count()):
            device, flags, is_used = ctypes.c_int(), ctypes.c_uint(), ctypes.c_int(1)
            self._driver.cuDeviceGet(ctypes.pointer(device), gpu)
            answers = ctypes.pointer(flags), ctypes.pointer(is_used)
            self._driver.cuDevicePrimaryCtxGetState(device, *answers)
            if is_used:
                torch.cuda.synchronize(gpu)

    def _run(self) -> None:
        # After a CUDA error, the trainer releases the arrays, and meets the error if it lasts.
        with suppress(RuntimeError):
            while not self._is_ending:
                try:
                    buffers = [self._dropped.get(timeout=SWEEP_SECONDS)]
                except queue.Empty:
                    self._sweep()
                else:
                    if not self._is_ending:
                        self._release_dropped(buffers)

    def _sweep(self) -> None:
        """Frees what the last loader has left. While there is a loader, each batch does that."""
        if not self.users:
            with self._lock:
                self._release_copied()
                self._forget_unusable()

    def _end(self) -> None:
        """PyTorch aborts the process if a thread is still inside one of its calls at exit."""
        self._is_ending = True
        self._dropped.put(None)
        self._releaser.join()

    def _before_fork(self) -> None:
        """Unregisters every region, so that each process gets a private copy of each batch."""
        self._lock.acquire()
        self._forget(list(self._regions.values()))

    def _forget_unusable(self) -> None:
        self._forget([old for old in self._regions.values() if not old.can_be_pinned()])

    def _forget(self, regions: list[_native.Region]) -> None:
        if regions:
            self._synchronize()
        for region in regions:
            self._driver.cuMemHostUnregister(ctypes.c_void_p(region.address))
            del self._regions[region.address]


@functools.cache
def _pinned() -> _Pinned:
    return _Pinned()


def _whole(array: Any) -> Any:
    """The base array of this one, which stays alive as long as any view of it does."""
    return _whole(array.base) if isinstance(array.base, np.ndarray) else array
