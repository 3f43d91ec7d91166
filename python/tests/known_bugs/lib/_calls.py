"""Fails a server's calls on files, or pauses it at one, with the library of the regression tests. It needs a C compiler."""
import os, subprocess
class Calls:
    """Servers of `c` that start from now on obey the rules that python/tests/regressions/io_errors.c describes."""
    def __init__(s, c):
        s.rules = [f"{c.dir}/rules{i}" for i in range(len(c.addrs))]; [os.mkdir(it) for it in s.rules]
        subprocess.run(["cc", "-O", "-shared", "-fPIC", "-o", f"{c.dir}/calls.so", "python/tests/regressions/io_errors.c"], check=True)
        c.pre = lambda i: ["env", f"LD_PRELOAD={c.dir}/calls.so", f"IO_ERRORS={s.rules[i]}"]
    def add(s, server, call, rule):
        with open(f"{s.rules[server]}/{call}", "w") as f: f.write(rule + "\n")
    def was_hit(s, server): return os.path.exists(f"{s.rules[server]}/failed")
    def clear(s): [os.remove(f"{it}/{name}") for it in s.rules for name in os.listdir(it) if name != "failed"]
