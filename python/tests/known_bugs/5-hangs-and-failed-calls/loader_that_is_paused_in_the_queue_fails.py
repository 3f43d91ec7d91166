"""Failed calls, after a trainer's pause. docs/faults.md (A2): "A loader waits for as long as its queue moves, and its `timeout` counts from its turn. If its own process used up that time, as when it was paused, the batch gets one more try."
Trainers queue for turns at a busy, healthy cluster. Some are paused for longer than their timeout. When they go on, their loaders raise `Unavailable` at once: "It waited 0.0ns for servers".
Cause: `wait_for_turn` (crates/client/src/read/turn.rs) finds its time used up, and calls `look_up` with the deadline that has passed. `Reader::read` gives a second try only if `waited < allowed / 4`, and `allowed` is zero.
A batch that was given its turn during the pause gets there too.
Right: no loader raises that. `control` leaves the pause out."""
import multiprocessing, signal, warnings
import numpy as np, shoal
from _common import *
warnings.simplefilter("ignore"); fork = multiprocessing.get_context("fork")
c = Cluster(27520, 1, pre=lambda i: ["taskset", "-c", str(min(os.sched_getaffinity(0)))]); c.generate(100_000, 1_000_000, 16)
def train(ready, errors):
    loader = shoal.Loader(shoal.connect(c.address, cache_bytes=0, same_host=False), [15, 10], np.arange(100_000), batch_size=512, prefetch=2); ready.wait()
    while True:
        try: sum(1 for _ in loader)
        except shoal.Error as error: os.write(errors, f"{error}\n".encode())
log, ready = os.open(f"{c.dir}/errors", os.O_CREAT | os.O_WRONLY | os.O_APPEND), fork.Barrier(25)
trainers = [fork.Process(target=train, args=(ready, log), daemon=True) for _ in range(24)]; [p.start() for p in trainers]; ready.wait(); time.sleep(0.5)
for what, seconds in (signal.SIGSTOP, 7), (signal.SIGCONT, 4):
    if "control" not in sys.argv: [os.kill(p.pid, what) for p in trainers[:12]]
    time.sleep(seconds)
[p.kill() for p in trainers]; errors = [line for line in open(f"{c.dir}/errors") if "waited 0.0ns" in line]
verdict(bool(errors), f"{len(errors)} batches of 12 trainers failed without a try" + "".join(f": {line.strip()}" for line in errors[:1]))
