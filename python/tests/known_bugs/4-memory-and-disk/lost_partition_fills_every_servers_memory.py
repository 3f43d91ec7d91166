"""With two replicas of a partition lost, writes that do not touch it go on (docs/faults.md). But the log of epochs is only ever cut from its old end, and not past a write that
a majority has not saved. So one late write to that partition keeps every later write in memory, until all writes are refused. With the argument `control` only one server is killed."""
import multiprocessing, os, sys, threading, time
sys.dont_write_bytecode = True
from concurrent.futures import ThreadPoolExecutor
import numpy as np, shoal
from _common import Cluster, verdict
LIMIT, NODES, WRITES, WRITERS = 300 << 20, 600_000, 300_000, 4
def can_write(node):
    try: g.write(src=[node], dst=[node], timeout=3); return True
    except (shoal.Unavailable, shoal.WriteInDoubt): return False
def writer(k):
    import grpc
    sys.path.append(os.path.abspath("crates/protocol/proto"))
    messages, services = grpc.protos_and_services("graph.proto")
    stub, room = services.GraphStub(grpc.insecure_channel(c.addrs[k % 3], [("grpc.enable_http_proxy", 0)])), threading.Semaphore(200)
    def done(call):
        room.release()
        if not call.exception(): written[k] += 1
        elif "memory is nearly full" in call.details(): refused[k] += 1
    for n in range(WRITES):
        room.acquire(); node = [usable[n % len(usable)]]
        stub.Write.future(messages.WriteRequest(key=f"{k}:{n}", src=node, dst=node), timeout=5).add_done_callback(done)
c = Cluster(21390, 5, "--retention", "2s", pre=lambda i: ["prlimit", f"--rss={LIMIT}"])
g = shoal.import_graph(c.address, {"id": np.arange(NODES), "x": np.zeros((NODES, 1), "f4")}, {"src": [0], "dst": [1]}, partitions=10)
c.healthy(); g.write(src=np.arange(1000), dst=np.arange(1000))
c.kill(*([4] if "control" in sys.argv else [3, 4])); time.sleep(5)
usable = [node for node, can in enumerate(ThreadPoolExecutor(64).map(can_write, range(0, NODES, NODES // 64))) if can]
usable = [node * (NODES // 64) for node in usable]; assert usable
written, refused = multiprocessing.RawArray("q", WRITERS), multiprocessing.RawArray("q", WRITERS)
writers = [multiprocessing.get_context("fork").Process(target=writer, args=(k,), daemon=True) for k in range(WRITERS)]
for it in writers: it.start()
end = time.time() + 90
while sum(written) < WRITES and sum(refused) < 3000 and time.time() < end: time.sleep(0.2)
for it in writers: it.kill()
assert sum(written) >= WRITES or sum(refused) >= 3000, f"only {sum(written)} writes were made in time"
verdict(sum(refused) >= 3000, f"after {sum(written)} writes to partitions that have a majority, {sum(refused)} were refused for lack of memory")
