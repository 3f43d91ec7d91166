"""Failed calls, a fault. F16: "with three or more zones, any one zone can fail and every read and write still succeeds", and docs/faults.md counts a cut in one direction as a fault.
Six servers are in three zones, 2 ms apart. A firewall drops all calls into the leader's zone, which has two of the five members, and lets that zone's own calls out. The leader passes
the lead to the other member of its zone, which may pass it back, and it then keeps it for `HAND_OVER_RETRY`. Writes wait 4 s or fail, though the other three members are well.
The choice is partly chance, so the script makes up to 12 cuts.
Cause: `keep_confirming` (server/src/catalog/member.rs) leaves the choice to `successor` (replication/src/handover.rs), which goes by the leader's own calls alone, and may choose one that nobody can call either.
Right: no write fails or waits over 3 s (F3). 77ff45b1 fails too, as it never hands over: the fix 91cd9060 left this case out. `control` cuts the zone off in both directions."""
from _common import *
from _promises import own_network
own_network()
import asyncio, threading, warnings, shoal
from _cluster import CONTROL, Servers
warnings.simplefilter("ignore"); PORT, ALL = 7400, range(6); loop = asyncio.new_event_loop(); loop.set_exception_handler(lambda *_: None)
async def pump(reader, writer):
    try:
        while data := await reader.read(65536): await asyncio.sleep(0.001); writer.write(data)
    finally: writer.close()
async def serve(reader, writer):
    try: back, forth = await asyncio.open_connection("127.0.0.1", writer.get_extra_info("sockname")[1] - 100)
    except OSError: return writer.close()
    await asyncio.gather(pump(reader, forth), pump(back, writer), return_exceptions=True)
for i in ALL: loop.run_until_complete(asyncio.start_server(serve, "127.0.0.1", PORT + 100 + i))
threading.Thread(target=loop.run_forever, daemon=True).start()
def nft(text): subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)
far = "".join(f"meta skgid {5000 + a} tcp dport {PORT + b} dnat to 127.0.0.1:{PORT + 100 + b}\n" for a in ALL for b in ALL if a % 3 != b % 3)
nft("table ip far {\nchain out {\ntype nat hook output priority -100;\n" + far + "}\n}\n")
c = Servers(PORT, 6, each=lambda i: ["--zone", f"z{i % 3}"]); c.generate(1000, 5000, 4)
for cut in range(1, 13):
    while True:
        catalog = c.status()["catalog"]; leader = catalog["leader"]; zone = [leader % 3, leader % 3 + 3]
        if set(zone) <= set(catalog["members"]): break
        c.pause(leader); time.sleep(3); c.resume(leader); c.healthy()
    graph = shoal.connect(c.address, same_host=False); graph.write(src=[1], dst=[2])
    groups, ports = (f"{{ {first + zone[0]}, {first + zone[1]} }}" for first in (5000, PORT))
    rules = f"meta skgid != {groups} tcp dport {ports} meta mark set 9\n" + CONTROL * f"meta skgid {groups} tcp dport {PORT + 100}-{PORT + 105} meta mark set 9\n"
    nft("table ip wall {\nchain out {\ntype filter hook output priority 0\n" + rules + "}\nchain in {\ntype filter hook input priority 0\nmeta mark 9 drop\n}\n}\n")
    began, longest, failures = time.time(), 0, []; before = [c.log(i).count("passes on the lead") for i in ALL]
    while (sent := time.time()) - began < 1.5:
        try: graph.write(src=[1], dst=[2])
        except (shoal.Unavailable, shoal.WriteInDoubt) as error: failures.append(type(error).__name__)
        longest = max(longest, time.time() - sent)
    passes = [c.log(i).count("passes on the lead") - before[i] for i in ALL]
    text = f"cut {cut}, of servers {zone}: a write took {longest:.1f} s, the errors were {failures}, and each server passed on the lead {passes} times"; print(text)
    if failures or (longest > 3 and sum(passes) > 1): verdict(True, text)
    nft("delete table ip wall"); time.sleep(1); assert c.healthy()
verdict(False, "no write failed or waited over 3 s while the lead went to and fro")
