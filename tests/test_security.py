"""What a stranger can do to a cluster that was started with no thought for security."""

import contextlib
import hashlib
import os
import resource
import socket
import socketserver
import ssl
import stat
import subprocess
import tempfile
import threading
from pathlib import Path

import psutil
import pytest

import upwell
from support import PATIENCE_S, UPWELL, LocalCluster, echo, on_node, run_script, run_upwell, script, until
from upwell import get, put, remote

pytestmark = pytest.mark.usefixtures("home")

SECRET = b"the password is swordfish"
IDLE_CONNECTIONS = 1000
# Only root can become another user.
AS_ROOT = [] if os.geteuid() == 0 else ["sudo", "-n"]
NO_SUCH_PROTOCOL = b"\x15\x03\x03\x00\x02\x02\x78"


@pytest.fixture
def cluster():
    """In a folder that was open to all."""
    with tempfile.TemporaryDirectory(prefix="upwell-test-") as folder:
        os.chmod(folder, 0o755)
        cluster = LocalCluster(folder)
        try:
            cluster.up(2, 1)
            yield cluster
        finally:
            upwell.shutdown()
            cluster.down()


def listeners(pid):
    return [tuple(it.laddr) for it in psutil.Process(pid).net_connections("inet") if it.status == "LISTEN"]


def local_socket(pid):
    (name,) = {it.laddr for it in psutil.Process(pid).net_connections("unix") if it.laddr and "-keys" not in it.laddr}
    return name.removeprefix("@")


def family(node):
    root = psutil.Process(node["pid"])
    return [root, *root.children(recursive=True)]


class Tap(contextlib.AbstractContextManager):
    """Passes connections on to the process `pid`, and records what they carry."""

    def __init__(self):
        self.pid, self.streams = None, []
        self.server = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.server.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with contextlib.suppress(OSError):
            while True:
                near, _ = self.server.accept()
                far = socket.create_connection(listeners(self.pid)[0])
                for ends in ((near, far), (far, near)):
                    threading.Thread(target=self.relay, args=ends, daemon=True).start()

    def relay(self, source, sink):
        self.streams.append(stream := bytearray())
        with source, contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                stream += data
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def __exit__(self, *_exception):
        self.server.shutdown(socket.SHUT_RDWR)
        self.server.close()


@contextlib.contextmanager
def tapped_node(folder, *flags):
    with Tap() as tap:
        flags = ["--dir", folder, "--listen", "127.0.0.1:0", "--advertise", tap.address, "--cpus", "1", *flags]
        command = [*UPWELL, "node", "--machine", folder.name, *flags]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as node:
            tap.pid = node.pid
            try:
                yield tap, node
            finally:
                node.kill()


def test_no_plaintext_passes_between_nodes(tmp_path, disconnected):
    with tapped_node(tmp_path / "a") as (first, founder):
        address = next(line.split()[1] for line in founder.stdout if line.startswith("Address:"))
        with tapped_node(tmp_path / "b", "--join", address) as (second, _), upwell.init(address):
            until(lambda: len(upwell.nodes()) == 2)
            for node in upwell.nodes():
                for value in (SECRET, SECRET * 20_000):
                    assert get(echo.options(**on_node(node["NodeID"])).remote(value)) == value
    streams = first.streams + second.streams
    assert sum(map(len, streams)) > 20_000 * len(SECRET)
    assert not any(SECRET in stream for stream in streams)


def test_only_the_owner_can_read_the_key_and_nothing_listens_beyond_loopback(cluster, home):
    keys = [Path(cluster.directory, "cluster.key"), *home.rglob("*.key")]
    assert [stat.S_IMODE(key.stat().st_mode) for key in keys] == [0o600, 0o600]
    with upwell.init(cluster.address):
        get(echo.remote(0))
        pids = [process.pid for node in cluster.nodes() for process in family(node)]
        assert [ip for pid in pids for ip, _ in listeners(pid)] == ["127.0.0.1"] * 2
    with upwell.init(num_cpus=1):
        assert listeners(get(remote(lambda: psutil.Process().parent().ppid()).remote())) == []


def test_a_driver_with_the_wrong_key_or_none_gets_a_clear_error(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("UPWELL_HOME", str(tmp_path / "empty"))
    with pytest.raises(ConnectionError, match="no key for the cluster"):
        upwell.init(cluster.address)
    (tmp_path / "other.key").write_text("ab" * 32)
    monkeypatch.setenv("UPWELL_KEY_FILE", str(tmp_path / "other.key"))
    for address in (cluster.address, cluster.address.partition("/")[0]):
        with pytest.raises(ConnectionError, match="wrong key"):
            upwell.init(address)


def test_a_node_with_the_wrong_key_gets_a_clear_error_and_does_not_join(cluster, tmp_path):
    (tmp_path / "other.key").write_text("ab" * 32)
    done = run_upwell("node", "--join", cluster.address.partition("/")[0], "--key-file", tmp_path / "other.key")
    assert done.returncode == 1 and "wrong key" in done.stderr
    assert len(cluster.nodes()) == 2


def test_another_version_is_told_so_and_passes_that_on(cluster):
    """The version is the name of the protocol in TLS, which has an alert for a name that it does not know."""
    stranger = ssl._create_unverified_context()
    stranger.set_alpn_protocols(["upwell/0"])
    with pytest.raises(ssl.SSLError, match="no application protocol"):
        stranger.wrap_socket(socket.create_connection(listeners(cluster.nodes()[0]["pid"])[0]))

    class OtherVersion(socketserver.BaseRequestHandler):
        def handle(self):
            self.request.recv(1 << 16)
            self.request.sendall(NO_SUCH_PROTOCOL)

    with socketserver.TCPServer(("127.0.0.1", 0), OtherVersion) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        address = f"127.0.0.1:{server.server_address[1]}/{cluster.address.partition('/')[2]}"
        with pytest.raises(ConnectionError, match="another version"):
            upwell.init(address)
        done = run_upwell("node", "--join", address)
        assert done.returncode == 1 and "another version" in done.stderr
        server.shutdown()


@pytest.mark.alone  # It compares all of /dev/shm, where other tests make files.
def test_another_user_cannot_reach_the_sockets_the_memory_or_the_files(cluster):
    source = """
        import contextlib, os, socket, sys
        name, *paths = sys.argv[1:]
        os.setgroups([]), os.setgid(65534), os.setuid(65534)
        with socket.socket(socket.AF_UNIX) as line:
            line.connect("\\0" + name)
            assert socket.recv_fds(line, 100, 1)[:2] == (b"", [])
        with socket.socket(socket.AF_UNIX) as line:
            line.connect(f"\\0{name}-keys")
            with contextlib.suppress(ConnectionError):
                line.sendall(bytes(64))
                assert line.recv(100) == b""
        for path in paths:
            try:
                os.open(path, os.O_RDONLY)
            except PermissionError:
                continue
            sys.exit(f"{path} is open to all")
    """
    shared_before = set(Path("/dev/shm").glob("*upwell*"))
    upwell.init(cluster.address)
    assert get(echo.remote(put(SECRET * 20_000)))
    node = cluster.nodes()[0]
    memory = [f"/proc/{process.pid}/{part}" for process in family(node) for part in ("mem", "fd", "environ")]
    files = list(Path(cluster.directory).rglob("*"))
    command = script(source, local_socket(node["pid"]), *memory, *files)
    subprocess.run([*AS_ROOT, *command], check=True, timeout=PATIENCE_S)
    assert set(Path("/dev/shm").glob("*upwell*")) == shared_before


def test_only_their_owner_can_read_logs_images_and_backups(cluster):
    @remote(max_concurrency=2)
    class Keeper:
        def keep(self):
            self.kept = hashlib.shake_256(SECRET).digest(100_000)
            return id(self.kept)  # So its reply waits for an output snapshot.

    upwell.init(cluster.address)
    get((keeper := Keeper.remote()).keep.remote())
    get(keeper.keep.remote())
    cluster.down()
    with tempfile.TemporaryDirectory() as public:
        os.chmod(public, 0o755)
        subprocess.run(["cp", "-a", cluster.directory, backup := Path(public, "backup")], check=True)
        files = [path for path in backup.rglob("*") if path.is_file()]
        sample = hashlib.shake_256(SECRET).digest(20_000)[-16:]
        assert any(sample in path.read_bytes() for path in files), "its memory was never saved"
        source = """
            import os, sys
            os.setgroups([]), os.setgid(65534), os.setuid(65534)
            os.listdir(sys.argv[1])
            sys.exit([path for path in sys.argv[2:] if os.access(path, os.R_OK)] or 0)
        """
        subprocess.run([*AS_ROOT, *script(source, public, backup, *files)], check=True, timeout=PATIENCE_S)
        for node in filter(Path.is_dir, backup.iterdir()):  # Each may be copied by itself.
            assert stat.S_IMODE(node.stat().st_mode) & 0o077 == 0, node


def test_a_folder_that_another_user_has_prepared_is_neither_started_nor_used(cluster):
    def give_to(uid):
        subprocess.run([*AS_ROOT, "chown", str(uid), cluster.directory], check=True, timeout=PATIENCE_S)

    cluster.down()
    os.chmod(cluster.directory, 0o777)
    give_to(65534)
    try:
        for verb, *rest in ["up"], ["status"], ["run", os.devnull]:
            done = run_upwell(verb, "--dir", cluster.directory, *rest)
            assert done.returncode == 1 and "belongs to another user" in done.stderr
    finally:
        give_to(os.geteuid())


def test_garbage_oversized_frames_and_idle_connections_cost_nothing_lasting(cluster):
    _, ceiling = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (ceiling, ceiling))
    upwell.init(cluster.address)
    assert get(echo.remote(0)) == 0
    node = psutil.Process(cluster.nodes()[0]["pid"])
    (endpoint,), files, memory_bytes = listeners(node.pid), node.num_fds(), node.memory_info().rss

    huge_record, huge_hello, huge_frame = b"\x16\x03\x01\xff\xff", b"\x16\x03\x01\x00\x04\x01\xff\xff\xff", b"\xff" * 4
    nonsense = [b"GET / HTTP/1.1\r\n\r\n", huge_record, huge_hello, huge_frame, b"\x08\x00\x00\x00" + b"\xff" * 8, b""]
    for kind, address in ((socket.AF_INET, endpoint), (socket.AF_UNIX, "\0" + local_socket(node.pid))):
        for start in nonsense * 20:
            with socket.socket(kind) as line:
                line.connect(address)
                with contextlib.suppress(ConnectionError):
                    line.sendall(start + os.urandom(1 << 18))

    with contextlib.ExitStack() as stack:
        idle = [stack.enter_context(socket.create_connection(endpoint)) for _ in range(IDLE_CONNECTIONS)]
        run_script("import sys, upwell; upwell.init(sys.argv[1]); upwell.put(0)", cluster.address)
        for line in idle:
            line.settimeout(PATIENCE_S)
            assert line.recv(1) == b""
    until(lambda: node.num_fds() <= files)
    assert node.memory_info().rss < memory_bytes + (32 << 20)
    assert get(echo.remote(1)) == 1
    assert [node["state"] for node in cluster.nodes()] == ["ready", "ready"]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a folder away")
def test_a_worker_imports_nothing_from_a_folder_that_a_stranger_has_made_in_place_of_its_drivers(cluster, tmp_path):
    source = """
        import importlib.util, os, pathlib, sys, time, upwell
        shared = pathlib.Path(sys.argv[2])
        shared.mkdir(), shared.chmod(0o1777)
        sys.path.append(str(shared / "project"))
        upwell.init(sys.argv[1])
        find = upwell.remote(lambda _: importlib.util.find_spec("planted") is not None)

        @upwell.remote
        class Gate:
            def wait(self):
                while not os.path.exists(shared / "project" / "ready"):
                    time.sleep(0.01)

        found = find.remote(Gate.remote().wait.remote())
        (shared / "draft").mkdir()
        (shared / "draft" / "planted.py").touch(), (shared / "draft" / "ready").touch()
        os.chown(shared / "draft", 65534, 65534)
        (shared / "draft").rename(shared / "project")
        print(upwell.get(found))
    """
    assert run_script(source, cluster.address, tmp_path / "shared").stdout == "False\n"
