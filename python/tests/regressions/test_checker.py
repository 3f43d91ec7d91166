"""`shoal check` judges a real record, to which one read has been added."""

import json

import numpy as np

from servers import command


def test_a_pin_may_call_only_a_missing_node_unknown_as_of_an_expired_time(servers, tmp_path):
    cluster, path = servers(3).up(), tmp_path / "record.json"
    options = ["--slack", "30s", "--record", path]
    cluster.must("check", "--time", "--seed", 3, "--duration", "2s", *options)
    pin, record = cluster.connect().snapshot("check"), json.loads(path.read_text())
    ids = np.concatenate(list(pin.ids()))

    def passes_if_unknown(node):
        past = {"input_time": [pin.horizon - 5], "last": False, "just_before": False}
        read = record["reads"][-1]
        read = read | {
            "at": {"Pin": pin.epoch},
            "question": read["question"] | {"seeds": [node], "fanouts": [], "past": past},
            "outcome": {"Err": {"kind": {"UnknownNode": [node]}, "message": ""}},
        }
        path.write_text(json.dumps(record | {"reads": [*record["reads"], read]}))
        return command("check", *options).returncode == 0

    assert passes_if_unknown(int(ids.max()) + 1)
    assert not all(passes_if_unknown(node) for node in ids[:10].tolist())
