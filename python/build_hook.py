"""Puts the native library and the `shoal` command in the wheel.

Both come from one `cargo build --release`, the same that `make build` runs, so nothing is compiled
twice. A server that is started from a wheel runs no Python.
"""

import json
import shutil
import subprocess
import sysconfig
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

# The workspace builds other programs too, which only developers need.
PROGRAMS = ["shoal", "shoal-tools"]
LIBRARY, MODULE = "libshoal_python.so", "shoal/_native.abi3.so"


class CargoHook(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        built = self.build()
        build_data["pure_python"] = False
        build_data["tag"] = "cp310-abi3-" + sysconfig.get_platform().replace("-", "_")
        build_data["shared_scripts"] = {built[program]: program for program in PROGRAMS}
        if version == "editable":
            shutil.copy(built[LIBRARY], Path(self.root, "python", MODULE))
        else:
            build_data["force_include"][built[LIBRARY]] = MODULE

    def build(self) -> dict[str, str]:
        """Runs cargo, and returns the path of each file that it made, by the file's name."""
        cargo = ["cargo", "build", "--release", "--message-format=json-render-diagnostics"]
        cargo += ["--lib", *(f"--bin={program}" for program in PROGRAMS)]
        said = subprocess.run(cargo, check=True, cwd=self.root, stdout=subprocess.PIPE).stdout
        messages = map(json.loads, said.splitlines())
        return {Path(path).name: path for it in messages for path in it.get("filenames", ())}
