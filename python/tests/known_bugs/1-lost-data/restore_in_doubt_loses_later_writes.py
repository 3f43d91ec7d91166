"""faults.md: "Data is lost only if several disks are destroyed". The server that a restore chose, of five, dies just after it has made the restore. The other four are restarted,
which ends their seals, and acknowledge writes. When the chosen server returns they follow it, and those writes are gone. With the argument `unreached`, there are three servers,
none restarts, and two are paused during the restore. With `control` the four keep running, and acknowledge nothing."""
import subprocess, sys, time; sys.dont_write_bytecode = True
import shoal
from _calls import Calls
from _common import BIN, Cluster, verdict
from _deletes import missing, write_nodes
from _promises import pause, resume
from _storage import until
is_unreached = "unreached" in sys.argv; servers = range(3 if is_unreached else 5)
c = Cluster(22100, len(servers), start=False); calls = Calls(c); c.start(*servers); assert c.healthy(); c.generate(100, 300, 2)
write_nodes(c, [1000]); old = shoal.connect(c.address).history
if is_unreached: pause(c, 1, 2)
for i in servers: calls.add(i, "sync", "pause */d?")   # The data folder is synced just after the new identity is renamed into it.
restore = subprocess.Popen([BIN, "restore", "--yes", "--cluster", c.address], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
assert until(lambda: any(map(calls.was_hit, servers)), 60); calls.clear()
chosen = next(filter(calls.was_hit, servers)); others = [i for i in servers if i != chosen]
c.kill(chosen); print(restore.communicate(timeout=60)[0])
if is_unreached: resume(c, *others)
elif "control" not in sys.argv: c.kill(*others); c.start(*others)
later = list(range(2000, 2020))
try: write_nodes(c, later)
except shoal.Error as error: verdict(False, f"no write is taken while the restore is in doubt: {error}")
c.start(chosen); time.sleep(10); assert c.healthy()
write_nodes(c, [3000]); assert until(lambda: missing(c, [1000, 3000]) == [], 20)
lost = missing(c, later); assert lost is not None
verdict(bool(lost), f"{len(lost)} of {len(later)} writes that were acknowledged after the restore had ended are gone, and history {old} became {shoal.connect(c.address).history}")
