"""A loopback cluster in a temporary folder, ended by pid at exit."""
import atexit, json, os, shutil, subprocess, sys, tempfile, time
sys.dont_write_bytecode = True
BIN = os.path.abspath(".venv/bin/shoal")
def cli(*a, **k): return subprocess.run([BIN, *map(str, a)], capture_output=True, text=True, **k)
class Cluster:
    def __init__(s, port, n, *args, host="127.0.0.{0}", pre=lambda i: [], start=True):
        s.dir, s.args, s.p, s.pre, s.port, s.owner = tempfile.mkdtemp(prefix="shoal-finding-"), args, {}, pre, port, os.getpid()
        s.addrs = [f"{host.format(1, i)}:{port + i}" for i in range(n)]; s.address = ",".join(s.addrs)
        atexit.register(s.close)
        if start: s.start(*range(n)); s.healthy()
    def start(s, *which):
        for i in which:
            s.p[i] = subprocess.Popen([*s.pre(i), BIN, "serve", "--listen", s.addrs[i], "--data", f"{s.dir}/d{i}", "--cluster", s.address, *s.args], stdin=subprocess.DEVNULL, stderr=open(f"{s.dir}/log{i}", "a"))
    def kill(s, *which):
        for i in which: s.p[i].kill(); s.p[i].wait()
    def healthy(s, seconds=60):
        end = time.time() + seconds
        while time.time() < end:
            if cli("status", "--cluster", s.address).returncode == 0: return True
            time.sleep(0.3)
        return False
    def generate(s, nodes, edges, dim, *more):
        import numpy as np, pyarrow as pa, pyarrow.parquet as pq
        rng = np.random.default_rng(0); x = pa.FixedSizeListArray.from_arrays(rng.random(nodes * dim, np.float32), dim)
        pq.write_table(pa.table({"id": np.arange(nodes), "x": x}), f"{s.dir}/n.parquet")
        pq.write_table(pa.table({"src": rng.integers(0, nodes, edges), "dst": rng.integers(0, nodes, edges)}), f"{s.dir}/e.parquet")
        r = cli("import", "--cluster", s.address, "--nodes", f"{s.dir}/n.parquet", "--edges", f"{s.dir}/e.parquet", "--scratch", s.dir, *more)
        assert r.returncode == 0, r.stderr
        s.healthy()
    def close(s):
        if os.getpid() == s.owner: s.kill(*s.p); shutil.rmtree(s.dir, ignore_errors=True)
def grpc_writer(address, graph="default", number=None):
    """docs/writing.md's gRPC call, from the checkout's own graph.proto."""
    import grpc
    sys.path.append(os.path.abspath("crates/protocol/proto"))
    messages, services = grpc.protos_and_services("graph.proto")
    stub = services.GraphStub(grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0), ("grpc.max_reconnect_backoff_ms", 500)]))
    return lambda **fields: stub.Write(messages.WriteRequest(**fields), timeout=5, metadata=[("shoal-graph-name", graph) if number is None else ("shoal-graph", str(number))])
def verdict(is_bad, text):
    print(("BUG: " if is_bad else "ok: ") + text); sys.exit(1 if is_bad else 0)
def link_loader(graph, fanouts, pairs, times, negatives=None, **options):
    """shoal.torch.LinkNeighborLoader, or without PyTorch the NumPy loader that it wraps."""
    import importlib.util, numpy as np
    pairs = np.asarray(pairs)
    if importlib.util.find_spec("torch_geometric"):
        from shoal.torch import LinkNeighborLoader
        more = {} if negatives is None else dict(neg_sampling_ratio=1.0, negatives=np.asarray(negatives))
        return LinkNeighborLoader(graph, fanouts, pairs, edge_label_time=np.asarray(times), **more, **options)
    from shoal._links import LinkLoader, Negatives
    how = None if negatives is None else Negatives(True, 1.0, np.asarray(negatives), None, None)
    return LinkLoader(graph, fanouts, pairs[0], pairs[1], how, input_time=times, **options)
