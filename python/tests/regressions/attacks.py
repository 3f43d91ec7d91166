"""A cluster with keys, and Shoal's protocols spoken by hand, as a hostile caller would."""

import io
import os
import re
import socket
import ssl
import struct
from contextlib import suppress
from pathlib import Path

import grpc

from cluster import PATIENCE
from servers import command

RIGHTS = ("read", "write", "admin", "server")
# The table of a plain graph's features.
ROWS = 1
# The kinds of `Reply` in the read protocol.
MAP, DONE, UNAUTHORIZED = 1, 4, 5


class Keys:
    """A folder from `shoal keys`."""

    def __init__(self, folder):
        assert command("keys", "--out", folder).returncode == 0
        self.ca, self.options = folder / "ca.pem", ("--keys", folder / "server")
        self.tokens = {
            right: next(folder.rglob(f"{right}.token")).read_text().strip() for right in RIGHTS
        }
        # It reads a file, which must not use up the time that a server gives a new connection.
        self.context = ssl.create_default_context(cafile=self.ca)
        self.context.verify_flags &= ~ssl.VERIFY_X509_STRICT

    def bearer(self, right):
        return [("authorization", f"Bearer {self.tokens[right]}")] if right else []

    def encrypt(self, link):
        return self.context.wrap_socket(link, server_hostname="shoal")

    def channel(self, address):
        """A gRPC connection that is shared with no other."""
        options = {
            "grpc.ssl_target_name_override": "shoal",
            "grpc.enable_http_proxy": 0,
            "grpc.use_local_subchannel_pool": 1,
        }
        authority = grpc.ssl_channel_credentials(self.ca.read_bytes())
        return grpc.secure_channel(address, authority, list(options.items()))


def tcp(address, timeout=PATIENCE):
    host, port = address.rsplit(":", 1)
    link = socket.create_connection((host, int(port)), timeout)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return link


def ask(link, path, headers=(), body=None, host="localhost"):
    """Sends an HTTP/1.1 request, and returns the status and the head of the answer."""
    lines = [f"{'GET' if body is None else 'POST'} {path} HTTP/1.1", f"host: {host}"]
    lines += [f"{name}: {value}" for name, value in [*headers, ("content-length", len(body or ""))]]
    link.sendall("\r\n".join([*lines, "", ""]).encode() + (body or b""))
    with link.makefile("rb") as file:
        head = b"".join(iter(lambda: file.readline().rstrip(b"\r\n"), b"")).decode()
        if not head:
            raise ConnectionError("the server closed the connection")
        length = re.search(r"content-length: (\d+)", head)
        file.read(int(length[1]) if length else 0)
    return int(head.split()[1]), head


def drain(link):
    """What arrives until the server closes the connection."""
    received = bytearray()
    with suppress(ConnectionError, ssl.SSLError):
        while more := link.recv(1 << 16):
            received += more
    return received


def frame(kind, flags, stream, payload=b""):
    """A frame of HTTP/2."""
    return len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + payload


def http2_gets(path, count, window, token=None):
    """An HTTP/2 connection's bytes, which ask for a page `count` times at once."""

    def text(value):
        return bytes([len(value)]) + value.encode()

    # In HPACK, the first request spells its headers out, and the others refer to them.
    first = b"\x44" + text(path) + (b"\x57" + text(f"Bearer {token}") if token else b"")
    later = b"\xbf\xbe" if token else b"\xbe"
    opening = [
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
        frame(4, 0, 0, struct.pack(">HI", 4, window)),
        frame(4, 1, 0),
        frame(8, 0, 0, struct.pack(">I", 1 << 30)),
    ]
    gets = (frame(1, 5, 1 + 2 * n, b"\x82\x86" + (later if n else first)) for n in range(count))
    return b"".join([*opening, *gets])


def varints(*numbers):
    out = bytearray()
    for number in numbers:
        while number > 127:
            out.append(number & 127 | 128)
            number >>= 7
        out.append(number)
    return bytes(out)


def field(number, size):
    """A protobuf message with one field of this many bytes."""
    return varints(number << 3 | 2, size) + b"\1" * size


def encode(fields):
    """A protobuf message, from each tag's number, bytes, message or list of numbers."""
    out = b""
    for tag, value in fields.items():
        if isinstance(value, int):
            out += varints(tag << 3, value)
            continue
        if isinstance(value, dict):
            value = encode(value)
        elif isinstance(value, list):
            value = varints(*value)
        out += varints(tag << 3 | 2, len(value)) + value
    return out


def decode(message):
    """The last number or bytes that a protobuf message has for each tag."""
    stream, fields = io.BytesIO(message), {}

    def number():
        (byte,) = stream.read(1)
        return byte if byte < 128 else byte & 127 | number() << 7

    while stream.tell() < len(message):
        tag, wire_type = divmod(number(), 8)
        fields[tag] = stream.read(number()) if wire_type == 2 else number()
    return fields


def kind_of(head):
    """Which `Reply` a head is, or `None` if the server has closed the connection."""
    return next(iter(decode(head)), None)


class Reader:
    """A connection of the read protocol, to a graph that has no times."""

    def __init__(self, address, keys, right="read"):
        link = tcp(address)
        link.sendall(b"SHOALRD\xff")
        self.link, token = keys.encrypt(link), keys.tokens.get(right, "")
        self.link.sendall(b"SHOALRD" + bytes([0, 255, len(token)]) + token.encode())
        self._file = self.link.makefile("rb")

    def send(self, head, body=b""):
        self.link.sendall(struct.pack("<II", len(head), len(body)) + head + body)

    def reply(self):
        """The head of the next frame, which is empty if the server has closed the connection."""
        with suppress(ConnectionError, ssl.SSLError):
            head, body = struct.unpack("<II", self._file.read(8) or bytes(8))
            return self._file.read(head + body)[:head]
        return b""

    def last_reply(self):
        while (head := self.reply()) and kind_of(head) not in (DONE, UNAUTHORIZED):
            pass
        return head

    def map(self):
        """Asks for the default graph's map, and keeps what a read must say of it."""
        self.send(self.head("Map"))
        ((reply, found),) = decode(self.reply()).items()
        found = decode(decode(found)[1])
        if reply != MAP:
            found = decode(found[1])
        lineage = decode(found[3])
        branch = decode(lineage[3])[2]
        claim = {1: {1: lineage[1], 2: branch, 3: 1}, 2: branch, 3: branch}
        self._claim = {1: decode(found[2]).get(1, 0), 2: found[1], 3: claim}
        return self

    def head(self, request):
        """The head of a harmless request of this kind."""
        if request == "Read":
            return self.read()
        heads = {
            "Map": {1: {1: b"default"}},
            "Turn": {3: {1: {1: 5}}},
            "KeepTurn": {440: {}},
            "EndTurn": {4: {1: {2: {}}}},
        }
        return encode(heads[request])

    def read(self, pieces=(), changes_since=(), epoch=1):
        """The head of a request for the ids of no nodes."""
        pieces, changes = ([n for pair in it for n in pair] for it in (pieces, changes_since))
        read = {4: epoch, 5: {1: 10}, 6: {3: {}}, 9: pieces, 10: changes}
        return encode({2: {1: self._claim | read}})

    def local_socket(self):
        """The name of the server's Unix socket, if it offers one."""
        self.map().send(self.read())
        offered = decode(decode(decode(self.last_reply())[DONE])[1]).get(8)
        return offered and f"\0shoal-reads-{decode(offered)[1]:016x}"


def pass_lingering_socket(name, cleanup, greeting=b"S", among=0):
    """Gives a server the last descriptor of a socket that cannot be closed until `cleanup` is."""
    with socket.create_server(("127.0.0.1", 0)) as deaf:
        deaf.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
        full = socket.create_connection(deaf.getsockname())
        cleanup.enter_context(deaf.accept()[0])
    full.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1)
    full.setblocking(False)
    with suppress(BlockingIOError):
        while True:
            full.send(bytes(1 << 16))
    link = cleanup.enter_context(socket.socket(socket.AF_UNIX))
    link.connect(name)
    full.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 600))
    with Path(os.devnull).open() as other:
        socket.send_fds(link, [greeting], [other.fileno()] * among + [full.fileno()])
    full.close()
    return link


def peak_mebibytes(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) >> 10
