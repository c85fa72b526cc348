"""The `upwell` command, seen from outside."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from support import is_running, run_script, until

pytestmark = pytest.mark.usefixtures("home")

UPWELL = Path(sys.executable).parent / "upwell"
FIRST_FRAME_IN_FORMAT_1 = bytes.fromhex(
    "5550574cc28a959c389c30c21700000001000000010000000000000001000000000101010000000000000000010000000101000002010100"
)


def upwell(*args):
    return subprocess.run([UPWELL, *map(str, args)], capture_output=True, text=True)


def succeed(*args):
    done = upwell(*args)
    assert done.returncode == 0, done.stderr
    return done.stdout


def drive(address, code):
    """What a driver prints, in a process of its own."""
    return run_script(f"import upwell; upwell.init(address={address!r}); {code}").stdout.strip()


def signal_machine(node, which):
    """Signals a node and its workers, and returns their PIDs."""
    root = psutil.Process(node["pid"])
    family = [root, *root.children(recursive=True)]
    for process in family:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(which)
    return [process.pid for process in family]


class Cluster:
    def __init__(self, folder):
        self.dir = folder

    def up(self, *flags):
        return json.loads(succeed("up", "--dir", self.dir, "--json", *flags))["address"]

    def nodes(self):
        return json.loads(succeed("status", "--dir", self.dir, "--json"))["nodes"]

    def down(self):
        succeed("down", "--dir", self.dir)


@pytest.fixture
def cluster(tmp_path):
    yield Cluster(tmp_path / "cluster")
    upwell("down", "--dir", tmp_path / "cluster")


@pytest.fixture
def foreground():
    """Starts `upwell node` with these flags, and ends it after the test."""
    nodes = []

    def start(*flags):
        nodes.append(subprocess.Popen([UPWELL, "node", *map(str, flags)], stdout=subprocess.PIPE, text=True))
        return nodes[-1]

    yield start
    for node in nodes:
        node.kill()
        node.wait()
        node.stdout.close()


def test_up_returns_once_every_node_is_ready_and_has_its_roles(cluster):
    address = cluster.up("--nodes", 3, "--cpus", 2)
    nodes = cluster.nodes()
    assert [node["alive"] for node in nodes] == [True] * 3
    assert len({node["machine"] for node in nodes}) == len({node["pid"] for node in nodes}) == 3
    assert all(Path(node["dir"]).parent == cluster.dir for node in nodes)
    roles = [role for node in nodes for role in node["roles"]]
    assert (roles.count("leader"), roles.count("voter")) == (1, 3)
    assert roles.count("global-scheduler") >= 2
    seen = drive(address, "print(*sorted(n['NodeID'] for n in upwell.nodes()), int(upwell.cluster_resources()['CPU']))")
    assert seen.split() == [*(node["id"] for node in nodes), "6"]


def test_a_single_node_does_work_on_its_own(cluster):
    assert drive(cluster.up("--nodes", 1), "print(upwell.get(upwell.remote(lambda: 7).remote()))") == "7"


def test_status_answers_while_nodes_are_dead_or_frozen(cluster):
    cluster.up("--nodes", 3, "--cpus", 1)
    dead, frozen, _ = cluster.nodes()
    signal_machine(dead, signal.SIGKILL)
    signal_machine(frozen, signal.SIGSTOP)
    assert [node["alive"] for node in cluster.nodes()] == [False, False, True]
    until(lambda: [node["state"] for node in cluster.nodes()][:2] == ["down", "frozen"])
    assert "frozen" in succeed("status", "--dir", cluster.dir)


@pytest.mark.parametrize("disk", ["kept", "emptied", "deleted"])
def test_up_restarts_only_the_nodes_that_are_down_and_never_founds_again(cluster, disk):
    address = cluster.up("--nodes", 3, "--cpus", 1)
    saved = drive(address, "print(upwell.put('from before').hex())")
    founder, *others = cluster.nodes()
    family = signal_machine(founder, signal.SIGKILL)
    if disk != "kept":
        until(lambda: not any(map(is_running, family)))
        shutil.rmtree(founder["dir"])
    if disk == "emptied":
        os.mkdir(founder["dir"])

    assert cluster.up() == address
    restarted, *same = cluster.nodes()
    assert restarted["alive"] and restarted["id"] == founder["id"] and restarted["pid"] != founder["pid"]
    assert [node["pid"] for node in same] == [node["pid"] for node in others]
    assert drive(address, f"print(upwell.get(upwell.ObjectRef.from_hex({saved!r})))") == "from before"


def test_a_cluster_comes_back_after_down(cluster):
    address = cluster.up("--nodes", 3, "--cpus", 1)
    saved = drive(address, "print(upwell.put(42).hex())")
    cluster.down()
    assert not any(node["alive"] for node in cluster.nodes())
    assert cluster.up() == address
    assert drive(address, f"print(upwell.get(upwell.ObjectRef.from_hex({saved!r})))") == "42"


def test_down_ends_frozen_nodes_and_their_workers_but_no_other_cluster(cluster, tmp_path, home):
    other = Cluster(tmp_path / "other")
    other.up("--nodes", 1, "--cpus", 1)
    try:
        drive(cluster.up("--nodes", 2, "--cpus", 1), "upwell.get(upwell.remote(lambda: 0).remote())")
        family = [pid for node in cluster.nodes() for pid in signal_machine(node, signal.SIGSTOP)]
        cluster.down()
        assert not any(map(is_running, family))
        assert [node["alive"] for node in other.nodes()] == [True]
    finally:
        other.down()
    assert not list(home.rglob("*.key"))


def test_up_refuses_a_folder_that_holds_other_files(cluster):
    cluster.dir.mkdir()
    (cluster.dir / "thesis.tex").touch()
    done = upwell("up", "--dir", cluster.dir)
    assert done.returncode == 1 and "holds other files" in done.stderr
    assert [file.name for file in cluster.dir.iterdir()] == ["thesis.tex"]


def test_a_folder_in_another_format_is_refused_at_once_and_left_as_it_is(cluster):
    cluster.up("--nodes", 1, "--cpus", 1)
    cluster.down()
    node = cluster.dir / "node-1"
    shutil.rmtree(node / "log")
    (node / "log").mkdir()
    (node / "log" / "0000000001.wal").write_bytes(FIRST_FRAME_IN_FORMAT_1)
    (node / "blobs" / f"{'0' * 40}fffffffe-0").write_bytes(b"its checksum depends on the format")

    def contents():
        return {path: path.read_bytes() for path in cluster.dir.rglob("*") if path.is_file()}

    before, key = contents(), cluster.dir / "cluster.key"
    for command in (
        ["up", "--dir", cluster.dir],
        ["status", "--dir", cluster.dir],
        ["node", "--dir", node, "--key-file", key],
    ):
        done = upwell(*command)
        assert done.returncode == 1 and "another version of Upwell, in format 1" in done.stderr
    assert contents() == before


def test_up_refuses_to_change_an_existing_cluster(cluster):
    cluster.up("--nodes", 1, "--cpus", 1)
    cluster.up("--nodes", 1, "--cpus", 1)
    done = upwell("up", "--dir", cluster.dir, "--nodes", 2)
    assert done.returncode == 1 and "--nodes" in done.stderr


def test_up_says_so_when_every_disk_is_lost(cluster):
    cluster.up("--nodes", 1, "--cpus", 1)
    cluster.down()
    shutil.rmtree(cluster.nodes()[0]["dir"])
    done = upwell("up", "--dir", cluster.dir)
    assert done.returncode == 1 and "nothing is left" in done.stderr


def test_a_node_that_cannot_start_fails_up_with_its_log_and_leaves_nothing(cluster, tmp_path, home, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(
        "import os, sys\nif '--machine=node-2' in sys.argv:\n    os.write(2, b'out of luck')\n    os._exit(3)\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    done = upwell("up", "--dir", cluster.dir, "--nodes", 3)
    assert done.returncode == 1 and "node 2 exited" in done.stderr and "out of luck" in done.stderr
    assert not list(cluster.dir.iterdir()) and not list(home.rglob("*.key"))
    assert not [p for p in psutil.process_iter(["cmdline"]) if str(cluster.dir) in " ".join(p.info["cmdline"] or [])]


@pytest.mark.parametrize("verb", ["status", "down"])
def test_a_folder_without_a_cluster_gets_a_clear_error(cluster, verb):
    done = upwell(verb, "--dir", cluster.dir)
    assert done.returncode == 1 and "there is no cluster" in done.stderr
    assert not cluster.dir.exists()


def test_nodes_in_the_foreground_found_and_join_a_cluster(foreground, tmp_path):
    founder = foreground("--dir", tmp_path / "a", "--listen", "127.0.0.1:0", "--machine", "a", "--cpus", 1)
    address = next(line.split()[1] for line in founder.stdout if line.startswith("Address:"))
    joiner = foreground("--join", address, "--machine", "b", "--rack", "r2", "--resources", '{"licence": 1}')

    def ready_machines():
        nodes = json.loads(succeed("status", "--address", address, "--json"))["nodes"]
        return sorted(node["machine"] for node in nodes if node["state"] == "ready")

    until(lambda: ready_machines() == ["a", "b"])
    assert drive(address, "print(upwell.get(upwell.remote(resources={'licence': 1})(lambda: 7).remote()))") == "7"
    joiner.terminate()
    assert joiner.wait() == 0


def test_joining_with_another_clusters_key_is_refused(tmp_path):
    (tmp_path / "other.key").write_text("ab" * 32)
    done = upwell("node", "--join", "127.0.0.1:1/0123456789abcdef", "--key-file", tmp_path / "other.key")
    assert done.returncode == 1 and "wrong key" in done.stderr


def test_an_embedded_node_ends_with_its_script_and_leaves_no_files(foreground, home):
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as script:
        node = foreground("--embedded", "--die-with", script.pid, "--cpus", 1)
        assert node.stdout.readline().startswith("unix:")
    node.wait()
    assert not home.exists()


def test_nodes_stay_in_the_session_that_started_them_and_outlive_its_terminal(tmp_path):
    source = f"""
import os, signal, subprocess, time, upwell
signal.signal(signal.SIGHUP, signal.SIG_DFL)  # The tests may be running under nohup.
os.open(os.ttyname(0), os.O_RDWR)  # It becomes this session's terminal.
subprocess.run([{str(UPWELL)!r}, "up", "--nodes=1", "--cpus=1", "--dir={tmp_path}"], stdout=subprocess.DEVNULL)
print("ready", flush=True)
time.sleep(600)
"""
    cluster, (keyboard, terminal) = Cluster(tmp_path), os.openpty()
    pipes = {"stdin": terminal, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([sys.executable, "-c", source], start_new_session=True, **pipes) as shell:
        assert shell.stdout.readline() == "ready\n"
        os.close(keyboard)
        os.close(terminal)
    try:
        assert shell.returncode == -signal.SIGHUP
        address = json.loads(succeed("status", "--dir", tmp_path, "--json"))["address"]
        assert drive(address, "import os; print(upwell.get(upwell.remote(lambda: os.getsid(0)).remote()))") == str(
            shell.pid
        )
    finally:
        cluster.down()


def test_only_its_owner_can_read_a_clusters_settings(shared_cluster):
    assert Path(shared_cluster.directory, "cluster.json").stat().st_mode & 0o777 == 0o600
