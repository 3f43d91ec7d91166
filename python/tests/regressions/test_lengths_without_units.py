"""No command takes a plain number for a window or a step of a graph with timestamps."""

from typing import Any

import numpy as np
import pytest

import shoal
from copies import copy, refusal

PAYS = ("account", "pays", "shop")
DAYS = np.datetime64("2024-03-01", "us") + np.arange(10) * np.timedelta64(1, "D")
EDGES = {PAYS: {"src": [1] * 10, "dst": range(10), "t": DAYS}}
REFUSAL = "30 would mean 30us"


def test_every_command_refuses_it(servers: Any) -> None:
    one = servers(1).up()
    for option in [{"window": 30}, {"window": {PAYS: 30}}, {"row_step": 30}]:
        with pytest.raises(shoal.InvalidArgument, match=REFUSAL):
            shoal.import_graph(one.address, None, EDGES, time="t", **option)

    shoal.import_graph(one.address, None, EDGES, time="t", window="30d", row_step="1d")
    for words in [
        "add-type --edge-type account,holds,shop --window 30",
        "window --set 30 --force",
        "window --row-step 30",
    ]:
        assert REFUSAL in refusal(one, *words.split())
    # An export's own options count its unit.
    assert copy(one).degree(("shop", range(10)), PAYS).sum() == 10
