"""`make demo`, smaller: `shoal bench` with its trainers in Python."""

import json
import os
import re
import signal
import subprocess
import sys

import psutil
import pytest

from cluster import BIN, PATIENCE, eventually, run


def demo(folder, python=sys.executable):
    size = "--nodes 20000 --edges 100000 --dim 8 --servers 3 --trainers 2 --edges-per-second 400"
    timing = "--phases throughput,barrier --warm-up 0s --timeout 60s"
    options = ["--python", python, "--dir", folder, "--json"]
    return [BIN / "shoal", "bench", *size.split(), *timing.split(), *options]


def report(argv):
    return json.loads(subprocess.run([*argv, "--duration", "2s"], stdout=-1).stdout)


def test_the_oracle_checks_what_python_holds(tmp_path):
    right = report(demo(tmp_path))
    assert right["batches_checked"] == right["batches"] > 0
    assert (right["python"], right["batches_wrong"], right["read_errors"]) == (True, 0, 0)

    spoiler = tmp_path / "python"
    spoiler.write_text(f"""#!{sys.executable}
from shoal import _bench
def spoil(batch):
    batch.x[-1, -1] += 1
    return batch
Loader = _bench.Loader
_bench.Loader = lambda *args, **options: map(spoil, Loader(*args, **options))
_bench.main()
""")
    spoiler.chmod(0o755)
    wrong = report(demo(tmp_path, spoiler))
    assert wrong["batches_wrong"] == wrong["batches"] > 0


@pytest.mark.parametrize("send", [os.killpg, os.kill])
def test_ctrl_c_leaves_nothing_behind(tmp_path, send):
    argv = [*demo(tmp_path), "--duration", "10m"]
    with subprocess.Popen(argv, stderr=-1, text=True, start_new_session=True) as bench:
        try:
            assert any(line.startswith("throughput") for line in bench.stderr)
            family = psutil.Process(bench.pid).children(recursive=True)
            assert sum("shoal._bench" in process.cmdline() for process in family) == 2
        finally:
            send(bench.pid, signal.SIGINT)
        assert not re.search("Traceback|is lost|error", bench.stderr.read())

    def alive(process):
        try:
            return process.status() != psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return False

    eventually(lambda: not any(map(alive, family)))
    assert list(tmp_path.iterdir()) == []


def test_a_trainer_whose_orders_are_cut_off_ends_quietly(cluster):
    orders = json.dumps({"connect": {"addresses": cluster.address, "timeout": PATIENCE}})
    for sent, said in [("", ""), (orders + '\n{"batches": [[1, ', "connected\n")]:
        assert run(sys.executable, "-m", "shoal._bench", input=sent) == said


def test_every_batch_of_the_typed_variant_is_checked(tmp_path):
    argv = demo(tmp_path)
    at = argv.index("--python")
    right = report([*argv[:at], "--typed", *argv[at + 2 :]])
    assert right["batches_checked"] == right["batches"] > 0
    assert (right["typed"], right["batches_wrong"], right["read_errors"]) == (True, 0, 0)


def with_times(folder, options, python=sys.executable):
    size = "--nodes 5000 --edges 30000 --servers 3 --trainers 2 --edges-per-second 2000"
    timing = "--phases throughput --warm-up 0s --timeout 60s"
    words = f"{size} {timing} {options}".split()
    return report([BIN / "shoal", "bench", *words, "--python", python, "--dir", folder, "--json"])


U_WITH_FEEDS = "--size U8 --feeds --feed-lag 300ms"


@pytest.mark.parametrize(
    "options", ["--typed", "--timed", "--size U32 --default-prefetch", U_WITH_FEEDS]
)
def test_python_trainers_are_checked_with_types_and_times(tmp_path, options):
    right = with_times(tmp_path, options)
    assert right["batches_checked"] == right["batches"] > 0
    assert (right["python"], right["batches_wrong"], right["read_errors"]) == (True, 0, 0)


def test_one_wrong_bit_in_any_array_of_u_is_noticed(tmp_path):
    spoiler = tmp_path / "python"
    spoiler.write_text(f"""#!{sys.executable}
import itertools
from shoal import _bench
turns = itertools.count()
def spoil(batch):
    inputs = id(batch.input_id), id(batch.seed_time)
    arrays = [it for it in batch._arrays() if id(it) not in inputs]
    # Three types have three arrays each, and so have six relations.
    assert len(arrays) == 27
    arrays[next(turns) % 27].reshape(-1).view("uint8")[-1] ^= 1
    return batch
Loader = _bench.Loader
_bench.Loader = lambda *args, **options: map(spoil, Loader(*args, **options))
_bench.main()
""")
    spoiler.chmod(0o755)
    wrong = with_times(tmp_path, U_WITH_FEEDS, spoiler)
    assert wrong["batches_wrong"] == wrong["batches"] > 0
    assert (wrong["read_errors"], wrong["batches_per_s"]) == (0, None)
