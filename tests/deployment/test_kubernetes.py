"""The manifests, without Kubernetes: checked against its schemas, and then acted out by a stand-in for the kubelet."""

import contextlib
import http.client
import json
import os
import secrets
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path

import kubernetes_validate
import pytest
import yaml

import upwell
from chaos.testbed.sandbox import sh
from support import PATIENCE_S, UPWELL, Counter, on_node, run_script, until

FOLDER = Path(__file__).parents[2] / "deploy/kubernetes"
MANIFESTS = {each["kind"]: each for each in yaml.safe_load_all((FOLDER / "upwell.yaml").read_text())}
[CONTAINER] = MANIFESTS["StatefulSet"]["spec"]["template"]["spec"]["containers"]
PORTS = {port["name"]: port["containerPort"] for port in CONTAINER["ports"]}
SERVICE = MANIFESTS["Service"]["metadata"]["name"]
ADDRESS = f"{SERVICE}:{PORTS['cluster']}"
CGROUPS = Path("/sys/fs/cgroup")


class Pod:
    """The manifest's container, with the manifest's variables and probes, on a host of its own."""

    def __init__(self, ordinal, host, root):
        self.name, self.host, self._root = f"upwell-{ordinal}", host, root
        self.volume = root / self.name / "data"
        self.log = root / self.name / "log"
        self.process = None
        (root / self.name / "tmp").mkdir(parents=True)

    def start(self):
        with self.log.open("w") as log:
            command = self._command(*CONTAINER["args"], "--cpus=2")
            self.process = subprocess.Popen(command, env=self._variables(), stdout=log, stderr=log)

    def exec(self, *command):
        return subprocess.run(self._command(*command), env=self._variables(), timeout=PATIENCE_S).returncode

    def stop(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        self.process.wait(PATIENCE_S)

    def passes(self, probe):
        request = CONTAINER[probe]["httpGet"]
        connection = http.client.HTTPConnection(self.host.ip, PORTS[request["port"]], timeout=PATIENCE_S)
        with contextlib.suppress(OSError), contextlib.closing(connection):
            connection.request("GET", request["path"])
            return connection.getresponse().status == http.HTTPStatus.OK
        return False

    def is_waiting(self):
        return "Waiting" in self.log.read_text() and not self.passes("startupProbe")

    def _command(self, *words):
        return self.host.command(*map(self._mounted, words))

    def _mounted(self, text):
        mounts = {"/scripts": FOLDER, "/key": self._root, "/data": self.volume, "/tmp": self.volume.with_name("tmp")}
        return next((text.replace(at, str(path), 1) for at, path in mounts.items() if text.startswith(at)), text)

    def _variables(self):
        fields = {"metadata.name": self.name, "status.podIP": self.host.ip, "spec.nodeName": self.host.name}
        variables = {
            each["name"]: each.get("value") or fields[each["valueFrom"]["fieldRef"]["fieldPath"]]
            for each in CONTAINER["env"]
        }
        path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
        return {"PATH": path} | {name: self._mounted(value) for name, value in variables.items()}


@pytest.fixture
def pods(hosts, tmp_path, monkeypatch):
    """Four, started, and listed under the service's name."""
    (tmp_path / "cluster.key").write_text(secrets.token_hex(32))
    monkeypatch.setenv("UPWELL_KEY_FILE", str(tmp_path / "cluster.key"))
    listing = "".join(f"{host.ip} {SERVICE}\n" for host in hosts)
    (tmp_path / "hosts").write_text(f"127.0.0.1 localhost {socket.gethostname()}\n{listing}")
    (tmp_path / "host.conf").write_text("multi on\n")
    for name in "hosts", "host.conf":
        sh("mount", "--bind", tmp_path / name, f"/etc/{name}")
    pods = [Pod(ordinal, hosts[ordinal], tmp_path) for ordinal in range(MANIFESTS["StatefulSet"]["spec"]["replicas"])]
    for pod in pods:
        pod.start()
    yield pods
    upwell.shutdown()
    for pod in pods:
        pod.stop()
        print(pod.log.read_text())
    sh("umount", "/etc/hosts", "/etc/host.conf")


def until_ready(pods):
    until(lambda: all(pod.passes("readinessProbe") and pod.passes("livenessProbe") for pod in pods))


def found_with_a_counter(pods):
    until(lambda: all(pod.is_waiting() for pod in pods))
    assert pods[1].exec("/scripts/found") != 0
    assert pods[0].exec("/scripts/found", "--retention-s", "600") == 0
    until_ready(pods)
    until(has_all_copies)
    with upwell.init(ADDRESS, namespace="test"):
        counter = Counter.options(name="counter", lifetime="detached", **on_node("00000001", soft=True)).remote()
        assert upwell.get(counter.add.remote()) == 1


def has_all_copies():
    asked = subprocess.run([*UPWELL, "status", "--json", "--address", ADDRESS], capture_output=True)
    status = json.loads(asked.stdout)
    are_voters = all("voter" in node["roles"] for node in status["nodes"])
    return are_voters and all(len(shard["backups"]) == 2 for shard in status["shards"])


def count():
    with upwell.init(ADDRESS, namespace="test"):
        return upwell.get(upwell.get_actor("counter").add.remote())


@pytest.mark.parametrize("kind", MANIFESTS)
def test_a_manifest_fits_its_schema_and_would_not_with_a_stray_field(kind):
    version = kubernetes_validate.utils.latest_version()
    kubernetes_validate.validate(MANIFESTS[kind], version, strict=True)
    with pytest.raises(kubernetes_validate.ValidationError):
        kubernetes_validate.validate(MANIFESTS[kind] | {"spec": {"stray": 1}}, version, strict=True)


def test_a_founder_that_lost_its_volume_while_the_rest_were_down_waits_and_rejoins(pods, hosts):
    found_with_a_counter(pods)
    assert pods[0].exec("/scripts/found") != 0
    for pod in pods:
        pod.stop()
    shutil.rmtree(pods[0].volume)
    # Each also comes back at another address.
    for pod, host in zip(pods, hosts[1:], strict=True):
        pod.host = host
    pods[0].start()
    until(pods[0].is_waiting)
    for pod in pods[1:]:
        pod.start()
    until_ready(pods)
    assert count() == 2


def test_a_rolling_update_keeps_an_actor(pods):
    found_with_a_counter(pods)
    for pod in reversed(pods):
        pod.stop(signal.SIGTERM)
        assert "it has handed everything over" in pod.log.read_text()
        pod.start()
        until_ready([pod])
    job = "import upwell; upwell.init(); upwell.get(upwell.get_actor('counter', 'test').add.remote())"
    (pods[0].volume / "job.py").write_text(job)
    assert pods[0].exec("upwell", "submit", "--address", ADDRESS, "--wait", "/data/job.py") == 0
    assert count() == 3


@pytest.fixture
def limited():
    """The `cgroup.procs` files of groups with a core and a half, and 1 GiB."""
    if (CGROUPS / "cgroup.controllers").exists():
        limits = {CGROUPS: {"cpu.max": "150000 100000", "memory.max": 1 << 30}}
    else:
        own = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
        own = {controller: path.lstrip("/") for names, path in own.items() for controller in names.split(",")}
        limits = {
            CGROUPS / "cpu" / own["cpu"]: {"cpu.cfs_quota_us": 150_000},
            CGROUPS / "memory" / own["memory"]: {"memory.limit_in_bytes": 1 << 30},
        }
    name = f"upwell-test-{secrets.token_hex(4)}"
    with contextlib.ExitStack() as clearing:
        for parent, files in limits.items():
            (parent / name).mkdir()
            clearing.callback((parent / name).rmdir)
            clearing.callback(until, lambda group=parent / name: not (group / "cgroup.procs").read_text())
            for file, limit in files.items():
                (parent / name / file).write_text(str(limit))
        yield [parent / name / "cgroup.procs" for parent in limits]


def test_a_node_sizes_itself_by_its_cgroup_and_spills_rather_than_exceed_it(limited):
    source = """
        import os, pathlib, sys, upwell
        for path in sys.argv[1:]:
            pathlib.Path(path).write_text(str(os.getpid()))
        has = upwell.cluster_resources()
        assert (has["CPU"], has["memory"] + has["object_store_memory"]) == (1, 1 << 30), has
        refs = [upwell.put(bytes([n]) * (32 << 20)) for n in range(40)]
        assert all(upwell.get(ref)[-1] == n for n, ref in enumerate(refs))
    """
    run_script(source, *limited)
