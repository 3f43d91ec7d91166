"""Scores payments on M with types and times, and prints a line for each: run.py SHOAL SEED CASE...

The cases share one cluster, and the stream of 200,000 edges a second runs through all of them.
A case is `python`, `grpc` or `nobody`, and then any of these, each after a `+`:

    RATE        payments a second, by default 1000
    write       each payment is written first, and a fifth of the payers are new
    trainers    16 trainers saturate the servers
    paused      one server is stopped for 200 ms of each second
    stalled     all servers are stopped for the first half second, which leaves a backlog
    together    each Python scorer has one thread, and puts all that have arrived into one call
    killed      one server is killed after two seconds, and stays dead
    realtime    the scorers run under `chrt`, as is advised where they share cores with trainers
    pinned      each scorer's process keeps to one core
    spread      gRPC's scorers take all servers in turn, in place of one each: first the paused one
    normal      Python's scorers have no priority

Afterwards the oracle recomputes every answer, unless UNCHECKED=1.
With FEED_LAG=4, the stream comes from four feeds, of which one lags by 4 s.
THREADS=1 adds the busiest kinds of thread to each line.
SIZE=S, CORES, DURATION and TRAINERS are for a rehearsal.
"""

import gc
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import warnings
from bisect import bisect
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import cache
from itertools import chain, compress
from pathlib import Path
from threading import Lock

import numpy as np

import shoal
from shoal._bench import digests

SIZE, SECONDS = os.environ.get("SIZE", "M"), int(os.environ.get("DURATION", "8"))
SERVERS, NODES, EDGES_A_SECOND = {"S": (8, 200_000, 40_000), "M": (8, 5_000_000, 200_000)}[SIZE]
FEED_LAG = int(os.environ.get("FEED_LAG", "0"))
CORES = range(*(int(it) + at for at, it in enumerate(os.environ.get("CORES", "0-15").split("-"))))
ALL_CORES, PORT, DAY = os.sched_getaffinity(0), 12600, 86_400_000
# The seconds that the scorers have to start, and that they score before they are timed.
START_UP, WARM_UP = 2, 2
ADDRESSES = ",".join(f"127.0.0.1:{PORT + it}" for it in range(SERVERS))
PAYS, PAID = ("account", "pays", "merchant"), ("merchant", "rev_pays", "account")
# The payments a second that one process is given, and the most that it scores in one call.
SHARES, MOST_TOGETHER = {"python": 1250, "together": 2500, "grpc": 2500}, 64


@cache
def salt(names):
    state = 0xCBF29CE484222325
    for byte in "".join(it + "\0" for it in names).encode():
        state = (state ^ byte) * 0x100000001B3 % 2**64
    return state


def digest(parts):
    """The oracle's digest of a batch, from those of its parts."""
    x = np.array([salt(names) ^ part for names, part in parts], np.uint64)
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9
    x = (x ^ x >> 27) * 0x94D049BB133111EB
    return (x ^ x >> 31).view(np.int64).sum()


def score_in_python(words, given, out):
    """Takes and leaves the same files as `shoal bench scorer`, with each sample's calls too."""
    graph = shoal.connect(ADDRESSES, priority="normal" if "normal" in words else "high")
    warnings.simplefilter("ignore", shoal.LateWarning)
    payments = np.fromfile(given, np.int64).reshape(-1, 6).T.tolist()
    dues, payers, payees, times, are_written, are_new = payments
    results, parts, failures, lock, taken = np.full((len(dues), 8), -1), [], [], Lock(), 0
    attributes = np.zeros((MOST_TOGETHER, 2), np.float32)
    rows = np.ones((MOST_TOGETHER, 256), np.uint8).view(np.float32)
    options = {"edge_type": PAYS, "time_window": 15 * DAY, "missing": "zeros"}
    threads, most = (1, MOST_TOGETHER) if "together" in words else (48, 1)
    # The collector would stop every thread to look through what the run has kept.
    gc.disable()

    def take():
        """The next payment, and those after it that are due already."""
        nonlocal taken
        with lock:
            first, end = taken, min(taken + most, len(dues))
            taken = bisect(dues, time.time() * 1e6, first + 1, end) if first < end else first
            return slice(first, taken)

    def score(own):
        due, src, dst, when = dues[own.start], payers[own], payees[own], times[own]
        if (early := due / 1e6 - time.time()) > 0:
            time.sleep(early)
        elif early < -5:
            return
        begun = time.time()
        if are_written[0]:
            ids, since = list(compress(src, are_new[own])), list(compress(when, are_new[own]))
            nodes = {"account": {"ids": ids, "x": rows[: len(ids)], "row_time": since}}
            edges = {"src": src, "dst": dst, "time": when, "edge_attr": attributes[: len(src)]}
            ack = graph.write(nodes=nodes if ids else None, edges={PAYS: edges})
            results[own, 6:] = ack.epoch, ack.position
        acknowledged = time.time()
        batch = graph.sample_pairs(src, dst, [15, 10], due, time=when, **options)
        moments = [int(it * 1e6) for it in (begun, acknowledged, time.time())]
        parts.append((own, (*moments, batch.epoch), batch.stats["calls"], digests(batch)))

    def work(_):
        while (own := take()).start < own.stop:
            try:
                score(own)
            except shoal.Error as error:
                failures.append(error)

    with ThreadPoolExecutor(threads) as pool:
        list(pool.map(work, range(threads)))
    if failures:
        print("the last failure:", failures[-1], file=sys.stderr)
    for own, result, calls, each in parts:
        results[own, :6], results[own.start, 5] = (*result, digest(each), 0), calls
    results[:, :3] -= np.array(dues)[:, None]
    results.tofile(out)


def payments_for(graph, pairs, rng, rate, is_written):
    """Arrivals are random, and the busiest payer in a thousand makes a tenth of the payments."""
    clock, now = graph.clock, time.time()
    due = START_UP + np.cumsum(rng.exponential(1 / rate, rate * (WARM_UP + SECONDS)))
    payers, payees = pairs[:, (len(pairs[0]) * rng.random(len(due)) ** 3).astype(int)]
    is_new = is_written & (rng.random(len(due)) < 0.2)
    payers = np.where(is_new, rng.integers(2**62, size=len(due)), payers)
    # A payment is a little ahead of the stream, as the newest would be.
    times = clock + (due + FEED_LAG + 0.1) * EDGES_A_SECOND / (20 * NODES) * 30 * DAY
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
        options += f" --phases=throughput --warm-up={START_UP + WARM_UP}s --duration={SECONDS}s"
        trainers.append(bench(program, seed, folder / label, options))
        while "throughput" not in (folder / f"{label}.log").read_text():
            assert trainers[0].poll() is None, (folder / f"{label}.log").read_text()
            time.sleep(0.02)
    rng = np.random.default_rng([seed, int(label)])
    payments = payments_for(graph, pairs, rng, rate, "write" in words)
    share = SHARES.get("together" if "together" in words else how)
    shares = -(-rate * (1 + ("write" in words)) // share) if share else 0
    scorers = []
    for at in range(shares):
        files = [f"{folder}/{name}{at}" for name in ("in", "out")]
        payments[at::shares].tofile(files[0])
        command = [sys.executable, __file__, "score", case, *files]
        if how == "grpc":
            command = [program, "bench", "scorer", "--cluster", ADDRESSES]
            command += ["--payments", files[0], "--out", files[1]]
            command += [f"--home={(-1 - 2 * at) % SERVERS}"] * ("spread" not in words)
        command = ["taskset", "-c", str(CORES[2 * at % len(CORES)])] * ("pinned" in words) + command
        scorers.append(subprocess.Popen(["chrt", "-r", "2"] * ("realtime" in words) + command))
    time.sleep(max(0, payments[rate * WARM_UP, 0] / 1e6 - time.time()))
    groups, began = (servers, [it.pid for it in scorers]), time.time()
    cores, threads = -np.array([cpu_seconds(it) for it in groups]), threads_of(chain(*groups))
    with ThreadPoolExecutor(1) as pool:
        syncs = pool.submit(fsync, folder, SECONDS - 1)
        for number in [signal.SIGSTOP, signal.SIGCONT] * ("stalled" in words):
            for pid in servers:
                os.kill(pid, number)
            time.sleep(0.5 * (number == signal.SIGSTOP))
        for second in range(SECONDS - 1):
            if second == 2 and "killed" in words:
                os.kill(servers.pop(), signal.SIGKILL)
            for number, seconds in [(signal.SIGSTOP, 0.2), (signal.SIGCONT, 0.8)]:
                os.kill(servers[-1], number if "paused" in words else 0)
                time.sleep(seconds)
        seconds = time.time() - began
        cores = (cores + [cpu_seconds(it) for it in groups]).clip(0) / seconds
        threads = busiest(threads, threads_of(chain(*groups)), seconds)
    assert {it.wait() for it in scorers + trainers} <= {0}

    line, results = f"{case} cores {cores[0]:.1f}+{cores[1]:.1f}", np.full((len(payments), 8), -1)
    for at in range(shares):
        results[at::shares] = np.fromfile(f"{folder}/out{at}", np.int64).reshape(-1, 8)
    # Payments that shared a call must be neighbors.
    order = np.argsort(np.arange(len(payments)) % max(shares, 1), kind="stable")
    np.hstack([payments, results])[order].tofile(folder / f"{label}.scores")
    if shares:
        failed = results[:, 3] < 0
        # A payment that failed counts as having taken five seconds.
        times = np.where(failed[:, None], [0, 0, 5e3], results[:, :3] / 1e3)
        begun, acknowledged, sampled = times[rate * WARM_UP :].T
        steps = {"all": sampled, "start": begun}
        if "write" in words:
            steps |= {"write": acknowledged - begun, "read": sampled - acknowledged}
            steps["fsync"] = syncs.result()
        for name, took in steps.items():
            line += " {} {:.1f}/{:.1f}".format(name, *np.percentile(took, [50, 99]))
        line += f" calls {results[:, 5].mean():.1f}" * (how == "python") + f" failed {failed.sum()}"
    if "trainers" in words:
        options = f"--unchecked --logs={folder / label} --out={folder}"
        report = [program, "bench", "report", *options.split()]
        subprocess.run(report, capture_output=True, check=False)
        [phase] = json.loads((folder / "bench.json").read_text())["phases"]
        line += f" trainers {phase['delivered_per_s']:.1f}/s"
    print(line, *[threads] * ("THREADS" in os.environ), flush=True)


def fsync(folder, seconds):
    """The ms that it takes to append to a file and sync it, 50 times a second."""
    took = []
    with (folder / "synced").open("wb", buffering=0) as file:
        for _ in range(50 * seconds):
            began = time.perf_counter()
            file.write(bytes(4096))
            os.fdatasync(file.fileno())
            took.append(1e3 * (time.perf_counter() - began))
            time.sleep(max(0, began + 0.02 - time.perf_counter()))
    return took


def end(stream):
    """A run ends once its trainer is lost, and its writer then saves the log."""
    for task in Path(f"/proc/{stream.pid}/task").iterdir():
        for child in (task / "children").read_text().split():
            if "\0trainer\0" in Path(f"/proc/{child}/cmdline").read_text():
                os.kill(int(child), signal.SIGKILL)
    stream.wait(60)


def check(program, folder):
    os.sched_setaffinity(0, ALL_CORES)
    files = sorted(folder.glob("*.scores"))
    command = [program, "bench", "scores", f"--logs={folder}/stream", *files]
    verdicts = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    wrong, checked, nodes = np.array(verdicts.split(), int).reshape(-1, 3).T
    print(f"wrong {wrong} of {checked.sum()}, with {nodes @ checked // checked.sum()} nodes each")
    return wrong.any()


def main(program, seed, *cases):
    def command(words, *before):
        subprocess.run([*before, program, *words.split()], check=True, capture_output=True)

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    os.sched_setaffinity(0, CORES)
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        print(
            "ms are p50/p99; idle fsync {:.1f}/{:.1f}".format(
                *np.percentile(fsync(folder, 1), [50, 99])
            )
        )
        with ExitStack() as stack:
            stack.callback(command, f"down --dir={folder}/cluster")
            command(f"up --dir={folder}/cluster --servers={SERVERS} --port={PORT}")
            options = f"--generate=payments --nodes={NODES} --edges={20 * NODES} --seed={seed}"
            options += f" --with-types --with-times=all --row-step={DAY}"
            everywhere = "taskset", "-c", ",".join(map(str, ALL_CORES))
            command(f"import --cluster={ADDRESSES} {options}", *everywhere)
            layout = json.loads((folder / "cluster/cluster.json").read_text())
            graph = shoal.connect(ADDRESSES, 60)
            accounts = np.concatenate(list(graph.ids("account")))
            accounts = np.random.default_rng(int(seed)).choice(accounts, 100_000, replace=False)
            batch = graph.sample(("account", accounts), {PAID: [1]}, features=False)
            payees, payers = batch[PAID].edge_index
            pairs = np.stack([batch["account"].n_id[payers], batch["merchant"].n_id[payees]])
            options = "--phases=writes --trainers=1 --warm-up=1s --duration=15m"
            options += f" --edges-per-second={EDGES_A_SECOND}"
            options += f" --feeds --feed-lag={FEED_LAG}s" * (FEED_LAG > 0)
            clock, stream = graph.clock, bench(program, seed, folder / "stream", options)
            stack.callback(stream.wait)
            stack.callback(stream.terminate)
            while graph.clock <= clock and stream.poll() is None:
                time.sleep(0.1)
            servers = [it["pid"] for it in layout["servers"]]
            for case in cases:
                assert stream.poll() is None, (folder / "stream.log").read_text()
                play(program, int(seed), case, folder, graph, pairs, servers)
            end(stream)
        return "UNCHECKED" not in os.environ and check(program, folder)


if __name__ == "__main__":
    if sys.argv[1] == "score":
        score_in_python(sys.argv[2].split("+"), *sys.argv[3:])
    else:
        sys.exit(int(main(*sys.argv[1:])))
