"""docs/security.md: "A client sends its token only to a server whose certificate it has checked".

A server's first report names its Unix socket, and the client then sends its token to whoever listens there with the server's uid. Here the server dies
while that report is on its way, and a process with its uid takes the name. It should not get an admin's token. A relay, which cannot read what
it passes on, makes the moment certain: it holds back one of the server's replies to a new client, each in turn, starting with the last.
"""
import re, select, subprocess, sys
from contextlib import suppress
from _common import verdict
from _security import *

PUBLIC, HIDDEN = "127.0.0.1:23220", "127.0.0.1:23221"
replies, held, stolen = 0, None, bytearray()
def socket_name():
    own = set(re.findall(r"socket:\[(\d+)\]", subprocess.run(["ls", "-l", f"/proc/{c.p[0].pid}/fd"], capture_output=True, text=True).stdout))
    return next(("\0" + row[7][1:] for row in map(str.split, open("/proc/net/unix")) if row[6] in own and row[-1].startswith("@shoal-reads-")), None)
def take_name():
    name = socket_name(); c.kill(0)
    if not name: return
    squatter = socket.socket(socket.AF_UNIX); squatter.bind(name); squatter.listen()
    def listen():
        while True:
            with squatter.accept()[0] as link, suppress(OSError): link.settimeout(2); stolen.extend(link.recv(4096))
    threading.Thread(target=listen, daemon=True).start()
def relay(client):
    global replies
    with client, suppress(OSError), tcp(HIDDEN) as server:
        is_reader = client.recv(7, socket.MSG_PEEK) == b"SHOALRD"
        while True:
            source = select.select([client, server], [], [])[0][0]
            if not (data := source.recv(1 << 16)): return
            if source is server and is_reader:
                while select.select([server], [], [], 0.2)[0] and (more := server.recv(1 << 16)): data += more
                replies += 1
                if replies == held: take_name()
            (server if source is client else client).sendall(data)
def accept(door):
    while True: threading.Thread(target=relay, args=(door.accept()[0],), daemon=True).start()
def new_client(hold):
    """Connects with the admin's token, which is in the environment, and says whether that worked."""
    global replies, held
    replies, held = 0, hold
    done = subprocess.run([sys.executable, "-c", f"import shoal; shoal.connect('{PUBLIC}', timeout=8)"], capture_output=True, timeout=30)
    held = None; time.sleep(0.5); return done.returncode == 0

threading.Thread(target=accept, args=(socket.create_server(("127.0.0.1", 23220)),), daemon=True).start()
c = locked(23221, 1, "--advertise", PUBLIC, start=False); c.address = PUBLIC; c.start(0); c.healthy(); c.generate(1000, 5000, 2)
assert new_client(None) and replies, "a client cannot connect through the relay"
for hold in range(replies, 0, -1):
    new_client(hold)
    if c.token["admin"].encode() in stolen: verdict(True, f"the server died while its reply {hold} was on its way, and a process that took its socket's name was sent the client's admin token")
    c.kill(0); c.start(0); assert c.healthy()
verdict(False, "a process that took the name of a dead server's socket was sent no token")
