"""Wrong answer and refusal, plain use. docs/window.md: "Earlier epochs and pins keep all that they held" (T16). Clients of format 11 may go on using an upgraded cluster (docs/upgrading.md),
and the documents take reads as of a time from them only after a new *row step*.
After a shorter *window*, such a client that connects is told that the pin's horizon is 80, though it is 0, and its replay of a pinned batch raises `TimeExpired`, which says that the data is gone.
(After a longer window it is told a horizon that is too early, and one that was already connected keeps the old one. Their reads then end in `Unavailable`.)
Cause: it does not know `former_rules` (crates/types/src/rule_changes.rs), and takes the present window for that of every epoch.
`control` leaves the window alone. Right: the pin gives the same horizon and batch, or the client is refused and told to upgrade. It needs SHOAL_FORMAT_11."""
from _operators import *
import shoal
c = Cluster(7730, 1); graph = shoal.import_graph(c.address, edges={"src": [1] * 100, "dst": [2] * 100, "t": np.arange(1, 101)}, time="t", window=100); graph.snapshot().pin("run")
CLIENT = """import shoal, sys
try: pin = shoal.connect(sys.argv[1]).snapshot("run"); print("horizon", pin.horizon); print(len(pin.sample([1], [-1], input_time=90, time_window=50).time), "edges")
except shoal.Error as error: print(type(error).__name__, error)"""
def replay(): return said(subprocess.run([sys.executable, "-c", CLIENT, c.address], env=dict(os.environ, PYTHONPATH=os.environ["SHOAL_FORMAT_11"] + "/python"), capture_output=True, text=True, check=True))
before = replay(); assert before == "horizon 0 51 edges", before
if not CONTROL: graph.set_window(20, force=True)
time.sleep(0.5); after = replay()
verdict(after != before and "upgrade" not in after, f"the pin gave an old client {before!r}, and now gives it {after!r}")
