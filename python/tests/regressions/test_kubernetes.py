"""deploy/kubernetes.yml: its schema, and its pods' commands in network namespaces."""

import json
import os
import shutil
import subprocess
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import kubernetes_validate
import numpy as np
import pytest
import yaml

import shoal
from cluster import BIN, PATIENCE, ROOT, assert_no_panic, eventually, run
from servers import command

MANIFEST = {
    it["kind"]: it for it in yaml.safe_load_all((ROOT / "deploy/kubernetes.yml").read_text())
}
SET = MANIFEST["StatefulSet"]["spec"]
POD = SET["template"]["spec"]
(CONTAINER,) = POD["containers"]
PODS = range(SET["replicas"])
DOMAIN = f"{SET['serviceName']}.{MANIFEST['Service']['metadata']['namespace']}.svc"


@pytest.mark.parametrize("version", ["1.30", "1.37"])
def test_the_manifest_fits_the_schema(version):
    for resource in MANIFEST.values():
        kubernetes_validate.validate(resource, version, strict=True)
    misspelt = MANIFEST["StatefulSet"] | {"spec": SET | {"replica": 5}}
    with pytest.raises(kubernetes_validate.ValidationError):
        kubernetes_validate.validate(misspelt, version, strict=True)


class Pods:
    """Does a kubelet's part, in a test that has a network and mounts of its own."""

    root = Path("/run/pods")

    def __init__(self) -> None:
        run("mount", "-t", "tmpfs", "tmpfs", "/run")
        self.root.mkdir()
        shutil.copy(BIN / "shoal", self.root)
        run(BIN / "shoal", "keys", "--out", self.root / "keys")
        self.user = POD["securityContext"]["runAsUser"]
        self.group = POD["securityContext"]["fsGroup"]
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        secret = shutil.copytree(self.root / "keys/server", self.root / "secret")
        self.own(secret, 0o755)
        for file in secret.iterdir():
            self.own(file, POD["volumes"][0]["secret"].get("defaultMode", 0o644))
        (self.root / "hosts").touch()
        run("mount", "--bind", self.root / "hosts", "/etc/hosts")
        steps = ["link add pods up type bridge", "address add 10.9.0.1/24 dev pods"]
        for pod in PODS:
            (self.root / f"volume-{pod}").mkdir()
            self.own(self.root / f"volume-{pod}", 0o2775)
            steps += [
                f"netns add n{pod}",
                f"link add v{pod} up master pods type veth peer name eth0 netns n{pod}",
                f"-n n{pod} address add {self.ip(pod)}/24 dev eth0",
                *(f"-n n{pod} link set {device} up" for device in ("eth0", "lo")),
            ]
        for step in steps:
            run("ip", *step.split())

    def own(self, path: Path, mode: int) -> None:
        os.chown(path, 0, self.group)
        path.chmod(mode)

    @staticmethod
    def ip(place: int) -> str:
        return f"10.9.0.{10 + place}"

    def publish(self, places: list[int]) -> None:
        lines = [f"{self.ip(at)} shoal-{pod}.{DOMAIN}" for pod, at in enumerate(places)]
        (self.root / "hosts").write_text("\n".join([*lines, f"{self.ip(0)} {DOMAIN}", ""]))

    def start(self, pod: int, place: int) -> None:
        line = " ".join(CONTAINER["command"] + CONTAINER["args"]).replace("$(POD)", f"shoal-{pod}")
        volumes = {"data": f"volume-{pod}", "keys": "secret"}
        for mount in CONTAINER["volumeMounts"]:
            line = line.replace(mount["mountPath"], str(self.root / volumes[mount["name"]]))
        user = f"setpriv --reuid {self.user} --regid {self.group} --clear-groups"
        # Kubernetes gives the empty string for a label that the pod lacks.
        env = os.environ | {"PATH": f"{self.root}:{os.environ['PATH']}", "SHOAL_ZONE": ""}
        with (self.root / f"log-{pod}").open("a") as log:
            argv = f"ip netns exec n{place} {user} {line}".split()
            self.processes[pod] = subprocess.Popen(argv, env=env, cwd="/", stderr=log)

    def kill(self, *pods: int) -> None:
        for pod in pods:
            self.processes[pod].kill()
            self.processes[pod].wait()
            assert_no_panic((self.root / f"log-{pod}").read_text())

    def answers(self, place: int, path: str) -> bool:
        page = f"http://{self.ip(place)}:7400{path}"
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with suppress(OSError), direct.open(page, timeout=2):
            return True
        return False

    def until_ready(self) -> None:
        path = CONTAINER["readinessProbe"]["httpGet"]["path"]
        eventually(lambda: all(self.answers(place, path) for place in PODS))


def status() -> dict[str, Any]:
    return json.loads(command("status", "--json", "--cluster", f"{DOMAIN}:7400").stdout)


def found(
    cleanup: ExitStack, monkeypatch: pytest.MonkeyPatch, partitions: int
) -> tuple[Pods, shoal.Graph]:
    pods = Pods()
    pods.publish(list(PODS))
    for pod in PODS:
        pods.start(pod, pod)
        cleanup.callback(pods.kill, pod)
    pods.until_ready()
    monkeypatch.setenv("SHOAL_TLS_CA", str(pods.root / "keys/ca.pem"))
    monkeypatch.setenv("SHOAL_TOKEN", (pods.root / "keys/admin.token").read_text().strip())
    ids = np.arange(100)
    nodes = {"id": ids, "x": np.zeros((100, 2), np.float32)}
    edges = {"src": ids, "dst": np.roll(ids, 1)}
    shoal.import_graph(f"{DOMAIN}:7400", nodes=nodes, edges=edges, partitions=partitions)
    return pods, shoal.connect(f"{DOMAIN}:7400", timeout=PATIENCE)


@pytest.mark.isolated
def test_the_pods_found_a_cluster_and_survive_an_exchange_of_addresses(monkeypatch):
    assert (SET["podManagementPolicy"], SET["updateStrategy"]["type"]) == ("Parallel", "OnDelete")
    assert MANIFEST["Service"]["spec"]["publishNotReadyAddresses"]
    with ExitStack() as cleanup:
        pods, graph = found(cleanup, monkeypatch, partitions=5)
        assert {server.get("zone") for server in status()["servers"]} == {None}
        pods.kill(3, 4)
        pods.start(3, 4)
        pods.start(4, 3)
        eventually(lambda: pods.answers(3, "/health") and pods.answers(4, "/health"))
        # Until the names follow, this makes the others connect to the wrong servers.
        with suppress(shoal.Unavailable, shoal.WriteInDoubt):
            hasty = shoal.connect(f"{DOMAIN}:7400", timeout=3)
            hasty.write(src=range(100), dst=range(100))
        pods.publish([0, 1, 2, 4, 3])
        pods.until_ready()
        # Some partition now needs each of the two that moved.
        pods.kill(2)
        graph.write(ids=range(100), x=np.full((100, 2), 2, np.float32))
        assert (graph.features(range(100)).x == 2).all()


@pytest.mark.isolated
def test_a_server_does_not_acknowledge_in_the_name_of_a_dead_one(monkeypatch):
    with ExitStack() as cleanup:
        pods, _ = found(cleanup, monkeypatch, partitions=1)
        survivor, *dead = [it["server"] for it in status()["partitions"][0]["replicas"]][:3]
        pods.publish([survivor if pod in dead else pod for pod in PODS])
        pods.kill(*dead)
        graph = shoal.connect(f"{DOMAIN}:7400", timeout=10)
        with pytest.raises((shoal.Unavailable, shoal.WriteInDoubt)):
            graph.write(ids=range(100), x=np.ones((100, 2), np.float32))
