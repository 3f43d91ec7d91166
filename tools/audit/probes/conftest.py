"""The probes start their servers with the harness of the regression tests."""

import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).parents[3] / "python/tests/regressions"))


@pytest.fixture
def servers(tmp_path_factory):
    from servers import Servers

    with ExitStack() as made:
        yield lambda *how, **options: made.enter_context(
            Servers(tmp_path_factory.mktemp("servers"), *how, **options)
        )
