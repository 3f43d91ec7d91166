"""Runs one client process."""

import importlib
import sys
import warnings
from pathlib import Path

import shoal

if __name__ == "__main__":
    warnings.simplefilter("ignore", shoal.LagWarning)
    warnings.simplefilter("ignore", shoal.LateWarning)
    warnings.simplefilter("ignore", shoal.ClampWarning)
    module, kind, folder, name, role, settings = sys.argv[1:]
    client = getattr(importlib.import_module(module), kind)
    getattr(client(Path(folder), name, settings), role)()
