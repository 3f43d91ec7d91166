"""A client of format 12 can cache a new node's row for too early a time. With a row step of 100, a fast feed created a node at 150, and such a client read it. A slower feed then gave it a row at 120. As of 130 the client got the row of 150.
Cause: That client takes a first row to be final once its step has begun before the clock. From format 13 on it is not.
`control` leaves the trigger out."""
from _operators import *
import shoal, warnings
warnings.simplefilter("ignore")
c = Cluster(23616, 1)
g = shoal.import_graph(c.address, {"id": [1, 2], "t": [0, 0], "x": np.ones((2, 64), np.float32)}, {"src": [1], "dst": [2], "t": [110]}, time="t", row_step=100)
g.set_feeds(["fast", "slow"], idle_after="1h")
code = f"""import shoal, time
g, bare = (shoal.connect({c.address!r}, same_host=False, share_cache=False, cache_bytes=n) for n in (1 << 22, 0))
g.write(ids=[7], x=[[150.0] * 64], row_time=[150], bookmark=("fast", "", ""))
for _ in range(9): g.sample([7] * 8, [0], input_time=[160] * 8)
g.write(ids=[7], x=[[120.0] * 64], row_time=[120], src=[1], dst=[2], time=[150], bookmark=("slow", "", "")); time.sleep(1)
print([[b.epoch, int(b.x[0, 0])] for b in (it.sample([7] * 8, [0], input_time=[130] * 8) for it in (g, bare))])"""
release = {} if CONTROL else {"PYTHONPATH": os.environ["SHOAL_FORMAT_12"] + "/python"}
a, b = json.loads(subprocess.check_output([sys.executable, "-Bc", code], env=os.environ | release))
verdict(a[1] != 120, f"the clock is {g.clock}. As of 130, (epoch, the row's time) is {a} with a cache and {b} without")
