"""docs/faults.md: a cluster of three works on while one server's disk is full.
All folders are moved. One member has an entry that the others lack, and its disk is full, without a ballast.
Cause: the new history is written first by the server with the longest log (crates/server/src/restore/conduct.rs).
`control` leaves the disk its room. Right: the other two go on from that log."""
from _common import *
from _storage import *
private()
import shoal
c = on_disks(7400, 3, 200); c.generate(100, 300, 1)
def ends(): return [os.path.getsize(f"{d}/catalog/log") for d in c.disks]
def leader(): return (json.loads(cli("status", "--json", "--cluster", c.address).stdout or "{}").get("catalog") or {}).get("leader")
def refusals(): return sum("no new history begins yet" in line and "No space left" in line for i in range(3) for line in open(f"{c.dir}/log{i}"))
def works(): return not error_of(lambda: shoal.connect(c.address, timeout=2).write(src=[1], dst=[2]))
for attempt in range(20):
    assert c.healthy(); full = leader() or 0; others = [i for i in range(3) if i != full]
    snapshot = shoal.connect(c.addrs[full]).snapshot(); c.kill(*others); name = f"only the leader has this {attempt}"
    error_of(lambda: snapshot.pin(name.replace(" ", "-"), timeout=2)); c.kill(full)
    if name.replace(" ", "-").encode() in open(f"{c.disks[full]}/catalog/log", "rb").read(): break
    c.start(0, 1, 2)
else: sys.exit("no member's log became the longest")
for d in c.disks:
    subprocess.run(f"cp -a {d} {d}.copy && rm -r {d}/* && cp -r {d}.copy/. {d}", shell=True, check=True)
if "control" not in sys.argv:
    os.remove(f"{c.disks[full]}/ballast"); open(f"{c.disks[full]}/filler", "wb").write(bytes(shutil.disk_usage(c.disks[full]).free))
c.start(0, 1, 2)
assert until(lambda: refusals() >= 3 or works(), 240), [open(f"{c.dir}/log{i}").read()[-600:] for i in range(3)]
verdict(refusals() >= 3 and not works(), f"{refusals()} attempts to begin the new history failed on the full disk")
