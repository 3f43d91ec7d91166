"""Ways to harm `Servers`: damaged files, failing calls, small disks, little memory and cut links.

All but `flip_bit` must be set up before the servers start.
"""

import os
import subprocess
from pathlib import Path

import pytest

from cluster import run


def flip_bit(path, at=None):
    """Flips a bit of the byte at an offset, or of the one in the middle of the file."""
    at = path.stat().st_size // 2 if at is None else at
    with path.open("r+b") as file:
        file.seek(at)
        byte = file.read(1)[0]
        file.seek(at)
        file.write(bytes([byte ^ 1]))


class IoErrors:
    """Makes chosen calls on a server's files fail with EIO. No byte on the disk is changed."""

    CALLS = ("open", "stat", "list", "read", "write", "sync", "link", "rename")

    def __init__(self, servers):
        self._rules = [servers.folder / f"io-errors-{server}" for server in servers.all]
        library = servers.folder / "io_errors.so"
        run("cc", "-O", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("io_errors.c"))
        for wrapper, rules in zip(servers.wrappers, self._rules, strict=True):
            rules.mkdir()
            wrapper += ["env", f"LD_PRELOAD={library}", f"IO_ERRORS={rules}"]

    def fail(self, server, call, pattern, once=False):
        """Fails one of `CALLS` on paths that match a shell pattern, in which `*` matches `/`."""
        self._add(server, call, f"{'once' if once else 'always'} {pattern}\n")

    def pause_at(self, server, call, pattern):
        """Pauses the server just before its next such call, which is listed among the `failed`."""
        self._add(server, call, f"pause {pattern}\n")

    def slow_down(self, server, call, pattern, milliseconds=200):
        """Makes each such call take this long. They are listed among the `failed`."""
        self._add(server, call, f"slow:{milliseconds} {pattern}\n")

    def _add(self, server, call, rule):
        assert call in self.CALLS
        draft = self._rules[server] / "draft"
        draft.write_text(rule)
        draft.rename(self._rules[server] / call)

    def failed(self, server):
        """The calls that have failed so far, each as its name and path."""
        record = self._rules[server] / "failed"
        return record.read_text().splitlines() if record.exists() else []

    def clear(self):
        for rules in self._rules:
            for call in self.CALLS:
                (rules / call).unlink(missing_ok=True)


class DirectReads:
    """Counts or slows the reads with which servers fetch rows that do not fit in memory."""

    def __init__(self, servers):
        self._folder = servers.folder
        library = servers.folder / "slow_disk.so"
        run("cc", "-O", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("slow_disk.c"))
        (self._folder / "reads").touch()
        for wrapper in servers.wrappers:
            wrapper += ["env", f"LD_PRELOAD={library}", f"SLOW_DISK={self._folder}"]
        try:
            os.close(os.open(library, os.O_RDONLY | os.O_DIRECT))
        except OSError:
            pytest.skip("needs a temporary folder that can be read with O_DIRECT")

    def count(self):
        return (self._folder / "reads").stat().st_size

    def slow_down(self):
        """Makes each read take 10 ms."""
        (self._folder / "slow").touch()

    def serve_in_order(self):
        """Gives each server a disk that serves 2,000 reads a second, in order."""
        (self._folder / "queued").touch()

    def queue_lengths(self):
        """How many reads each submission has found ahead of it since then, up to 255."""
        return list((self._folder / "queued").read_bytes())


def small_disks(servers, mebibytes):
    """Gives each server a disk of its own. The test must be `isolated`."""
    for server in servers.all:
        disk = servers.data(server)
        disk.mkdir()
        run("mount", "-t", "tmpfs", "-o", f"size={mebibytes}m,mode=700", "none", disk)
        servers.cleanup.callback(run, "umount", "--lazy", disk)


def loop_disks(servers, mebibytes):
    """As `small_disks`, but with ext4, whose files do not count as their writer's memory."""
    images = servers.folder / "images"
    images.mkdir()
    size = f"size={mebibytes * len(servers.all)}m"
    run("mount", "-t", "tmpfs", "-o", size, "none", images)
    servers.cleanup.callback(run, "umount", "--lazy", images)
    for server in servers.all:
        disk, image = servers.data(server), images / str(server)
        disk.mkdir()
        run("mkfs.ext4", "-q", "-m", 0, "-O", "^has_journal", image, f"{mebibytes}M")
        run("mount", "-o", "loop,discard", image, disk)
        servers.cleanup.callback(run, "umount", "--lazy", disk)
        (disk / "lost+found").rmdir()
        disk.chmod(0o700)


def limit_memory(servers, mebibytes):
    """Puts each server in a control group, so that the kernel kills it if it passes the limit.

    Returns the groups' folders.
    """
    lines = (line.split(":") for line in Path("/proc/self/cgroup").read_text().splitlines())
    own = next((path for _, kinds, path in lines if "memory" in kinds.split(",")), None)
    parent = Path(f"/sys/fs/cgroup/memory{own}")
    if not os.access(parent, os.W_OK):
        pytest.skip("needs root and version 1 control groups")
    groups = [parent / f"shoal-{os.getpid()}-{port}" for port in servers.ports]
    for wrapper, group in zip(servers.wrappers, groups, strict=True):
        group.mkdir()
        servers.cleanup.callback(group.rmdir)
        (group / "memory.limit_in_bytes").write_text(str(mebibytes << 20))
        wrapper += ["sh", "-c", f'echo $$ > {group}/cgroup.procs && exec "$@"', "sh"]
    return groups


class Links:
    """Cuts the links between servers, and leaves those to clients. The test must be `isolated`."""

    # Each server runs in a group of its own, by which the firewall tells who sent a packet.
    FIRST_GROUP = 7000

    def __init__(self, servers):
        self._ports = servers.ports
        for server, wrapper in enumerate(servers.wrappers):
            wrapper += ["setpriv", f"--regid={self.FIRST_GROUP + server}", "--clear-groups"]

    def cut(self, ours, theirs):
        """Drops every call between two sets of servers, in both directions."""
        self._drop([pair for a in ours for b in theirs if a != b for pair in [(a, b), (b, a)]])

    def drop_calls(self, callers, called):
        """Drops calls in one direction. Those in the other go through, and so do their replies."""
        self._drop([(a, b) for a in callers for b in called if a != b])

    def drop_clients(self, called):
        """Drops this process's calls to some servers."""
        self._drop([(os.getgid() - self.FIRST_GROUP, server) for server in called])

    def _drop(self, pairs):
        marks = "".join(
            f"meta skgid {self.FIRST_GROUP + caller} tcp dport {self._ports[called]} "
            "meta mark set 9\n"
            for caller, called in pairs
        )
        # A packet is dropped as it arrives, so that its sender is told nothing.
        rules = f"""table ip cuts {{
            chain out {{ type filter hook output priority 0; \n{marks} }}
            chain in {{ type filter hook input priority 0; meta mark 9 drop; }}
        }}\n"""
        run("nft", "-f", "-", input=rules)

    def heal(self):
        subprocess.run(["nft", "delete", "table", "ip", "cuts"], check=True)
