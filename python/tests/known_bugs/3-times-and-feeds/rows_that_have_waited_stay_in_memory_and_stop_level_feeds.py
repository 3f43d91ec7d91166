"""Rows that have waited for the clock stay in memory for the retention time. Two feeds took turns with writes of 4 MB, and a server of 400 MiB soon refused them. In format 12 it takes them all.
Cause: Earlier epochs read such a row from the waitlist, which cannot go to disk. So memory grows by the rate of rows times the retention time.
`control` leaves the trigger out."""
from _operators import *
import shoal, warnings
warnings.simplefilter("ignore")
STEPS, N, DIM, PIECE = 80, 60_000, 1024, 1000
c = Cluster(23622, 1, pre=lambda i: ["prlimit", f"--rss={400 << 20}"])
must(c, "import", "--nodes", table(c, "n", id=np.arange(N), time=np.zeros(N, int), x=np.zeros(N, np.float32)), "--edges", table(c, "e", src=[1], dst=[2], time=[0]), "--time", "time", "--partitions", 1)
g = shoal.connect(c.address); g.add_features("embedding", dim=DIM)
if not CONTROL: g.set_feeds(["a", "b"], idle_after="5m")
rows, t, last, error = np.ones((PIECE, DIM), np.float32), 1, time.time(), None
while t <= STEPS and time.time() - last < 70:
    try: g.write(src=[1], dst=[2], time=[t], ids=t * PIECE % N + np.arange(PIECE), features={"embedding": rows}, bookmark=("ab"[t % 2], "", ""), key=str(t), timeout=20); t, last, error = t + 1, time.time(), None
    except (shoal.Unavailable, shoal.WriteInDoubt) as e: error = str(e); time.sleep(0.5)
verdict(t <= STEPS, f"{t - 1} of {STEPS} writes of 4 MB were taken, and the clock is {g.clock}. For {time.time() - last:.0f} s the next has got: {error}")
