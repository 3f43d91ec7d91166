"""P9: a partition's files are lost on its servers, and the operator copies in a folder of a lost history, whose sound file origin cannot be opened (EIO) during the start. The lost history is served, also after the errors end.
Cause: origin::is_lost (crates/server/src/replicas/origin.rs) takes any read error for a missing note, at the start and in the check that 18aa7848 added. origin::note then replaces the note.
How bad: a wrong answer, but it takes an operator's mistake and a disk fault. It is a gap, and no regression. The argument control leaves out the errors."""
import glob, os, shutil, subprocess, tempfile
from _cluster import *
from _common import verdict
import shoal
io = tempfile.mkdtemp(); os.chmod(io, 0o777); subprocess.run(["cc", "-O", "-shared", "-fPIC", "-o", f"{io}/io.so", "python/tests/regressions/io_errors.c"], check=True)
c = Servers(7400, 3, "--retention", "2s", pre=lambda i: ["env", f"LD_PRELOAD={io}/io.so", f"IO_ERRORS={io}"]); c.generate(100, 300, 1, "--partitions", 1); ALL = 0, 1, 2
home = lambda i: glob.glob(f"{c.dir}/d{i}/graphs/*/replicas/*")[0]
cp = lambda a, b: subprocess.run(["cp", "-a", a, b], check=True)
def write(x):
    g = shoal.connect(c.address, timeout=60); ack = g.write(ids=[7], x=[[x]]); g.snapshot(ack.epoch).pin("kept")
    assert until(lambda: all(glob.glob(f"{home(i)}/0/versions.*") for i in ALL), 120); time.sleep(3); return ack
c.kill(*ALL); [cp(f"{c.dir}/d{i}", f"{c.dir}/backup{i}") for i in ALL]; c.start(*ALL); assert c.healthy()
lost = write(2.0); c.kill(*ALL)
for i in ALL: cp(f"{home(i)}/0", f"{c.dir}/lost{i}"); c.wipe(i); cp(f"{c.dir}/backup{i}", f"{c.dir}/d{i}")
c.start(*ALL); assert c.healthy(); ack = write(3.0); assert ack.epoch == lost.epoch and ack.history != lost.history
c.kill(*ALL)
for i in ALL: shutil.rmtree(f"{home(i)}/0"); shutil.rmtree(f"{home(i)}/../../earlier"); cp(f"{c.dir}/lost{i}", f"{home(i)}/0")
if not CONTROL: open(f"{io}/open", "w").write("always */origin")
c.start(*ALL); healthy = c.healthy(15)
if not CONTROL: os.unlink(f"{io}/open")
try: got = shoal.connect(c.address, timeout=5).snapshot(ack.stamp).features([7]).x[0, 0].item()
except shoal.Error as e: got = repr(e)[:100]
verdict(got == 2, f"the stamp of the write of 3.0 reads {got}; the lost history had 2.0; healthy: {healthy}")
