"""Scores payments on M with types and times, and prints a line for each: run.py SHOAL SEED CASE...

The cases share one cluster, and the stream of 200,000 edges a second runs through all of them.
A case is `python`, `grpc` or `nobody`, and then any of these, each after a `+`:

    RATE        payments a second, by default 1000
    write       each payment is written first, and a fifth of the payers are new
    trainers    16 trainers saturate the servers
    paused      one server is stopped for 200 ms of each second
    normal      Python's scorers have no priority

Afterwards every answer is drawn again, alone and at its epoch, and compared.
SIZE=S, CORES, DURATION and TRAINERS are for a rehearsal.
"""

import json
import multiprocessing
import os
import signal
import subprocess
import sys
import tempfile
import time
import warnings
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from itertools import chain, count
from pathlib import Path

import numpy as np
import xxhash

import shoal

SIZE, SECONDS = os.environ.get("SIZE", "M"), int(os.environ.get("DURATION", "8"))
SERVERS, NODES = {"S": (5, 200_000), "M": (8, 5_000_000)}[SIZE]
CORES = range(*(int(it) + at for at, it in enumerate(os.environ.get("CORES", "0-15").split("-"))))
ALL_CORES, PORT, WARM_UP, DAY = os.sched_getaffinity(0), 12600, 3, 86_400_000
ADDRESSES = ",".join(f"127.0.0.1:{PORT + it}" for it in range(SERVERS))
PAYS, PAID = ("account", "pays", "merchant"), ("merchant", "rev_pays", "account")
# The payments a second that one process is given, and the threads that it has for them.
SHARES = {"python": 1250, "grpc": 2500}
THREADS = 48


def sample(source, payment, **options):
    number, payer, payee, when, *_ = payment
    options |= {"edge_type": PAYS, "time_window": 15 * DAY, "missing": "zeros"}
    return source.sample_pairs([payer], [payee], [15, 10], number, time=when, **options)


def digest(batch):
    columns = [it for own in batch.nodes.values() for it in (own.n_id, own.batch, own.x)]
    columns += [
        it for own in batch.edges.values() for it in (own.edge_index, own.time, own.edge_attr)
    ]
    return xxhash.xxh3_64_intdigest(b"".join(columns)) >> 1


def score_in_python(priority, given, out):
    """Takes and leaves the same files as `shoal bench scorer`, with each sample's calls last."""
    graph = shoal.connect(ADDRESSES, priority=priority)
    warnings.simplefilter("ignore", shoal.LateWarning)
    payments, numbers = np.fromfile(given, np.int64).reshape(-1, 6).tolist(), count()
    results, failures = np.full((len(payments), 6), -1), []
    attributes, row = np.zeros((1, 2), np.float32), np.ones((1, 64), np.float32)

    def score(payment):
        due, payer, payee, when, is_written, is_new = payment
        time.sleep(max(0, due / 1e6 - time.time()))
        begun, is_late = time.time(), False
        if is_written:
            nodes = {"account": {"ids": [payer], "x": row, "row_time": [when]}} if is_new else None
            edge = {"src": [payer], "dst": [payee], "time": [when], "edge_attr": attributes}
            is_late = graph.write(nodes=nodes, edges={PAYS: edge}).late
        acknowledged = time.time()
        batch = sample(graph, payment)
        times = [int(it * 1e6) - due for it in (begun, acknowledged, time.time())]
        assert is_late or not batch.missing.any(), "a payer that came in time is missing"
        return *times, batch.epoch, digest(batch), batch.stats["calls"]

    def work(_):
        while (at := next(numbers)) < len(payments):
            try:
                results[at] = score(payments[at])
            except shoal.Error as error:
                failures.append(error)

    threads = THREADS
    with ThreadPoolExecutor(threads) as pool:
        list(pool.map(work, range(threads)))
    if failures:
        print("the last failure:", failures[-1], file=sys.stderr)
    results.tofile(out)


def check(cores, payments, results):
    """How many answers differ from the same read alone. Also gives the mean nodes and bytes."""
    os.sched_setaffinity(0, cores)
    graph, snapshot, found = shoal.connect(ADDRESSES, 60), None, []
    for payment, (*_, epoch, expected, _) in zip(payments.tolist(), results.tolist(), strict=True):
        snapshot = snapshot if snapshot and snapshot.epoch == epoch else graph.snapshot(epoch)
        batch = sample(snapshot, payment)
        nodes = sum(len(it.n_id) for it in batch.nodes.values())
        size = sum(it.nbytes for it in batch._arrays())
        found.append((digest(batch) != expected, batch.missing.any(), nodes, size))
    return np.array(found).reshape(-1, 4)


def payments_for(graph, pairs, rng, rate, is_written):
    """Arrivals are random, and the busiest payer in a thousand makes a tenth of the payments."""
    before, began = graph.clock, time.time()
    time.sleep(1)
    clock, now = graph.clock, time.time()
    due = 2 + np.cumsum(rng.exponential(1 / rate, rate * (WARM_UP + SECONDS)))
    payers, payees = pairs[:, (len(pairs[0]) * rng.random(len(due)) ** 3).astype(int)]
    is_new = is_written & (rng.random(len(due)) < 0.2)
    payers = np.where(is_new, rng.integers(2**62, size=len(due)), payers)
    # A payment that is written is a little ahead of the stream, as the newest would be.
    times = clock + (due + 0.3 * is_written) * (clock - before) / (now - began)
    columns = (now + due) * 1e6, payers, payees, times, np.full(len(due), is_written), is_new
    return np.stack([it.astype(np.int64) for it in columns], axis=1)


def cpu_seconds(pids):
    stats = (Path(f"/proc/{it}/stat").read_text().rpartition(")")[2].split() for it in pids)
    return sum(int(it[11]) + int(it[12]) for it in stats) / os.sysconf("SC_CLK_TCK")


def threads_of(pids):
    """Each thread's name, and the ns that it has run and waited for a core, and its turns."""
    found = {}
    for task in (it for pid in pids for it in Path(f"/proc/{pid}/task").iterdir()):
        with suppress(OSError):
            name = (task / "comm").read_text().strip("-0123456789\n").removeprefix("shoal-")
            found[task] = name, np.array((task / "schedstat").read_text().split(), float)
    return found


def busiest(before, after, seconds):
    """The kinds of thread that ran most: their cores, cores waited for, and turns in a ms."""
    sums = defaultdict(float)
    for task, (name, used) in after.items():
        sums[name] += (used - before.get(task, ("", 0))[1]) / seconds / [1e9, 1e9, 1e3]
    kinds = sorted(sums.items(), key=lambda it: -it[1][0])[:5]
    return " ".join("{}:{:.1f}/{:.1f}/{:.0f}".format(name[:8], *used) for name, used in kinds)


def bench(program, seed, logs, options):
    options += f" --cluster={ADDRESSES} --size={SIZE} --seed={seed} --typed --timed --timeout=20s"
    command = [program, "bench", "--check-later", f"--logs={logs}", *options.split()]
    with logs.with_suffix(".log").open("w") as log:
        return subprocess.Popen(command, stdout=log, stderr=log)


def play(program, seed, case, folder, graph, pairs, servers):
    how, *words = case.split("+")
    rate, label = next((int(it) for it in words if it.isdigit()), 1000), f"{time.time():.0f}"
    trainers = []
    if "trainers" in words:
        options = f"--trainers={os.environ.get('TRAINERS', '16')} --edges-per-second=0"
        options += f" --phases=throughput --warm-up={WARM_UP + 3}s --duration={SECONDS}s"
        trainers.append(bench(program, seed, folder / label, options))
        while "throughput" not in (folder / f"{label}.log").read_text():
            assert trainers[0].poll() is None, (folder / f"{label}.log").read_text()
            time.sleep(0.02)
    rng = np.random.default_rng([seed, int(label)])
    payments = payments_for(graph, pairs, rng, rate, "write" in words)
    shares = 0 if how == "nobody" else -(-rate * (1 + 3 * ("write" in words)) // SHARES[how])
    scorers = []
    for at in range(shares):
        files = [f"{folder}/{name}{at}" for name in ("in", "out")]
        payments[at::shares].tofile(files[0])
        command = [sys.executable, __file__, "normal" if "normal" in words else "high", *files]
        if how == "grpc":
            command = [program, "bench", "scorer", "--cluster", ADDRESSES]
            command += ["--payments", files[0], "--out", files[1]]
        scorers.append(subprocess.Popen(command))
    time.sleep(max(0, payments[rate * WARM_UP, 0] / 1e6 - time.time()))
    groups = servers, [it.pid for it in scorers]
    cores = -np.array([cpu_seconds(it) for it in groups])
    threads = threads_of(chain(*groups))
    for _ in range(SECONDS - 1):
        for number, seconds in [(signal.SIGSTOP, 0.2), (signal.SIGCONT, 0.8)]:
            os.kill(servers[-1], number if "paused" in words else 0)
            time.sleep(seconds)
    cores = (cores + [cpu_seconds(it) for it in groups]) / (SECONDS - 1)
    threads = busiest(threads, threads_of(chain(*groups)), SECONDS - 1)
    assert {it.wait() for it in scorers + trainers} <= {0}

    line = f"{case} cores {cores[0]:.1f}+{cores[1]:.1f}"
    if shares:
        results = np.empty_like(payments)
        for at in range(shares):
            results[at::shares] = np.fromfile(f"{folder}/out{at}", np.int64).reshape(-1, 6)
        failed = results[:, 3] < 0
        # A payment that failed counts as having taken five seconds.
        times = np.where(failed[:, None], [0, 0, 5e3], results[:, :3] / 1e3)
        begun, acknowledged, sampled = times[rate * WARM_UP :].T
        steps = {"all": sampled, "start": begun, "write": acknowledged - begun}
        steps["read"] = sampled - acknowledged
        for name, took in steps.items():
            if name != "write" or "write" in words:
                line += " {} {:.1f}/{:.1f}".format(name, *np.percentile(took, [50, 99]))
        with multiprocessing.get_context("spawn").Pool(len(ALL_CORES)) as pool:
            shares = (np.array_split(it[~failed], len(ALL_CORES)) for it in (payments, results))
            found = np.concatenate(
                pool.starmap(partial(check, ALL_CORES), zip(*shares, strict=True))
            )
        line += f" max {sampled.max():.0f} calls {results[:, 5].mean():.1f} failed {failed.sum()}"
        line += f" wrong {found[:, 0].sum()}/{len(found)} missing {found[:, 1].sum()}"
        line += f" {found[:, 2].mean():.0f}n {found[:, 3].mean() / 1e3:.0f}kB"
    if "trainers" in words:
        options = f"--unchecked --logs={folder / label} --out={folder}"
        report = [program, "bench", "report", *options.split()]
        subprocess.run(report, capture_output=True, check=False)
        [phase] = json.loads((folder / "bench.json").read_text())["phases"]
        line += f" trainers {phase['delivered_per_s']:.1f}/s"
    print(line, *[threads] * ("THREADS" in os.environ), flush=True)


def show_fsync(folder):
    took = []
    with (folder / "synced").open("wb", buffering=0) as file:
        for _ in range(500):
            began = time.perf_counter()
            file.write(bytes(4096))
            os.fdatasync(file.fileno())
            took.append(1e3 * (time.perf_counter() - began))
    print("ms are p50/p99; fsync {:.2f}/{:.2f}".format(*np.percentile(took, [50, 99])), flush=True)


def main(program, seed, *cases):
    def command(words):
        subprocess.run([program, *words.split()], check=True, capture_output=True)

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    os.sched_setaffinity(0, CORES)
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        show_fsync(folder)
        with ExitStack() as stack:
            stack.callback(command, f"down --dir={folder}/cluster")
            command(f"up --dir={folder}/cluster --servers={SERVERS} --port={PORT}")
            options = f"--generate=payments --nodes={NODES} --edges={20 * NODES} --seed={seed}"
            options += f" --with-types --with-times=all --row-step={DAY}"
            command(f"import --cluster={ADDRESSES} {options}")
            layout = json.loads((folder / "cluster/cluster.json").read_text())
            graph = shoal.connect(ADDRESSES, 60)
            accounts = np.concatenate(list(graph.ids("account")))
            accounts = np.random.default_rng(int(seed)).choice(accounts, 100_000, replace=False)
            batch = graph.sample(("account", accounts), {PAID: [1]}, features=False)
            payees, payers = batch[PAID].edge_index
            pairs = np.stack([batch["account"].n_id[payers], batch["merchant"].n_id[payees]])
            options = "--phases=writes --trainers=1 --warm-up=1s --duration=15m"
            clock, stream = graph.clock, bench(program, seed, folder / "stream", options)
            stack.callback(stream.wait)
            stack.callback(stream.terminate)
            while graph.clock <= clock and stream.poll() is None:
                time.sleep(0.1)
            servers = [it["pid"] for it in layout["servers"]]
            for case in cases:
                assert stream.poll() is None, (folder / "stream.log").read_text()
                play(program, int(seed), case, folder, graph, pairs, servers)


if __name__ == "__main__":
    if sys.argv[1] in ("high", "normal"):
        score_in_python(*sys.argv[1:])
    else:
        main(*sys.argv[1:])
