"""Runs scripts in processes that have imported PyTorch already, which saves each five seconds."""

import multiprocessing
import os
import runpy
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from multiprocessing.connection import Connection
from typing import IO

import numpy as np
import torch

CONTEXT = multiprocessing.get_context("forkserver")


@contextmanager
def started(*argv: object) -> Iterator[IO[str]]:
    """Starts a script, gives its output, and kills it afterwards."""
    CONTEXT.set_forkserver_preload(["torch_geometric"])
    reader, writer = CONTEXT.Pipe(duplex=False)
    process = CONTEXT.Process(target=_run, args=(list(map(str, argv)), writer))
    process.start()
    writer.close()
    try:
        with reader, open(reader.fileno(), closefd=False) as output:
            yield output
    finally:
        process.kill()
        process.join()


def _run(argv: list[str], output: Connection) -> None:
    # Processes that start by themselves have random numbers of their own.
    np.random.seed()
    torch.seed()
    os.dup2(output.fileno(), 1)
    sys.argv = argv
    runpy.run_path(argv[0], run_name="__main__")
