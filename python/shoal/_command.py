"""Finds the `shoal` command, which is installed with this package."""

import os
import re
import shutil
import sys
import sysconfig
from pathlib import Path

from .errors import Error, InvalidArgument, Unauthorized, Unavailable

ERRORS: dict[str, type[Error]] = {"unavailable": Unavailable, "unauthorized": Unauthorized}


def program() -> str:
    """The path of the command. The one beside this Python comes first, even if not on `PATH`."""
    folders = [sysconfig.get_path("scripts"), str(Path(sys.executable).parent)]
    found = shutil.which("shoal", path=os.pathsep.join([*folders, os.environ.get("PATH", "")]))
    if found is None:
        raise Error(
            "the `shoal` command was not found: install the package again, or add it to PATH"
        )
    return found


def environment(token: str | None, tls_ca: str | os.PathLike[str] | None) -> dict[str, str]:
    """This process's environment, with what gives the command access to a cluster."""
    access = {"SHOAL_TOKEN": token, "SHOAL_TLS_CA": tls_ca}
    return os.environ | {name: os.fspath(it) for name, it in access.items() if it}


def failure(report: dict[str, str], stderr: str) -> Error:
    """The error for a command that failed, given the JSON that it printed."""
    return ERRORS.get(report.get("error", ""), InvalidArgument)(error_message(stderr))


def error_message(stderr: str) -> str:
    """The reason that a failed command printed."""
    _, found, message = ("\n" + stderr).rpartition("\nerror: ")
    return (
        re.split("\n\n(?:Usage:|For more information)", message)[0] if found else stderr
    ).strip()
