"""Machines that each run `upwell node`, as in docs/operating.md, with disks that can be small, copied or frozen."""

import contextlib
import fcntl
import re
import socket
import threading

import harness
from harness import *

FIFREEZE, FITHAW = 0xC0045877, 0xC0045878
KEY = f"{DIR}/cluster.key"
os.environ["HOME"] = f"{DIR}/home"  # where keys and default folders go


def run(main):
    """The harness's, but the disks are unmounted first, so that it can remove their folders."""

    def main_then_unmount():
        try:
            return main()
        finally:
            os.system(f"umount --lazy --quiet {DIR}/disk? {DIR}/disk?.outer 2> /dev/null")

    harness.run(main_then_unmount)


def sh(command):
    subprocess.run(command, shell=True, check=True)


def upwell(*args):
    return subprocess.run([UPWELL, *map(str, args)], capture_output=True, text=True, timeout=60)


def wait_until(condition, seconds):
    end = time.time() + seconds
    while not (answer := condition()) and time.time() < end:
        time.sleep(0.2)
    return answer


def attempt(work, seconds):
    """What `work` returns, or else a few words on why there is nothing."""
    outcome = [f"no answer in {seconds} s"]

    def guarded():
        try:
            outcome[0] = work()
        except Exception as error:
            outcome[0] = f"{type(error).__name__}: {str(error).strip().splitlines()[-1][:160]}"

    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    thread.join(seconds)
    return outcome[0]


class Machine:
    """Machine N has the node ID N and the custom resource `mN`. With `dir=None` its node takes the default folder."""

    def __init__(self, number, dir=""):
        self.number, self.id, self.endpoint = number, f"{number:08x}", f"127.0.0.1:{7732 + number}"
        self.disk, self.log = f"{DIR}/disk{number}", f"{DIR}/node{number}.log"
        self.dir = f"{self.disk}/upwell" if dir == "" else dir
        self.process = None
        os.makedirs(self.disk, exist_ok=True)

    def start(self, *flags):
        """Without flags, it is given the last ones again, as by systemd."""
        self.flags = flags or getattr(self, "flags", ())
        command = [
            UPWELL,
            "node",
            "--listen",
            self.endpoint,
            "--machine",
            f"m{self.number}",
            "--cpus",
            "2",
            "--store-bytes",
            "300000000",
            "--resources",
            json.dumps({f"m{self.number}": 100}),
            *(["--dir", self.dir, "--id", self.id] if self.dir else []),
        ]
        self.process = subprocess.Popen(
            [*command, *map(str, self.flags)], stdout=open(self.log, "a"), stderr=subprocess.STDOUT
        )
        wait_until(lambda: self.is_listening() or not self.is_running(), 10)
        return self

    def found(self, *flags):
        """Returns the address that it prints."""
        self.start(*flags)
        address, key = wait_until(
            lambda: re.search(r"Address: (\S+).*?the secret (\S+)", open(self.log).read(), re.S), 30
        ).groups()
        if not os.path.exists(KEY):
            shutil.copy(key, KEY)
        return address

    def join(self, address, *flags):
        return self.start("--join", address, "--key-file", KEY, *flags)

    def is_running(self):
        return self.process.poll() is None

    def is_listening(self):
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", 7732 + self.number)) == 0

    def last_words(self):
        return open(self.log).read().strip().splitlines()[-1][-160:]

    def small_disk(self, megabytes):
        sh(f"mount -t tmpfs -o size={megabytes}m,mode=700 disk {self.disk}")
        return self

    def own_disk(self):
        """A loop device whose file is on another, so that freezing the outer one hangs the device and not the
        node's own calls."""
        for image, folder in (f"{self.disk}.img", f"{self.disk}.outer"), (f"{self.disk}.outer/img", self.disk):
            sh(f"mkdir -p {folder} && truncate -s 2G {image} && mkfs.ext4 -q {image} && mount -o loop {image} {folder}")
        return self

    @contextlib.contextmanager
    def hung_disk(self):
        """Writes to its `own_disk` neither finish nor fail."""
        assert os.path.ismount(f"{self.disk}.outer")
        outer = os.open(f"{self.disk}.outer", os.O_RDONLY)
        fcntl.ioctl(outer, FIFREEZE)
        try:
            yield
        finally:
            fcntl.ioctl(outer, FITHAW)
            os.close(outer)

    @contextlib.contextmanager
    def slow_disk(self):
        """A sync of its `own_disk` takes about 80 ms, as on a busy hard disk."""
        over = threading.Event()

        def stutter():
            while not over.is_set():
                with self.hung_disk():
                    time.sleep(0.02)

        thread = threading.Thread(target=stutter)
        thread.start()
        try:
            yield
        finally:
            over.set()
            thread.join()


def kill_nodes(*machines):
    """All at the same moment, with their workers. The machines stay up."""
    roots = [psutil.Process(machine.process.pid) for machine in machines if machine.is_running()]
    processes = roots + [child for root in roots for child in root.children(recursive=True)]
    for how in signal.SIGSTOP, signal.SIGKILL:
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(how)
    for machine in machines:
        machine.process.wait()


def power_off(*machines):
    """The same, and they lose what they had in /dev/shm. Unsynced writes are not dropped."""
    files = [file.path for it in machines if it.is_running() for file in psutil.Process(it.process.pid).open_files()]
    kill_nodes(*machines)
    for path in files:
        if path.startswith("/dev/shm/"):
            os.remove(path)


def address_of(address, *machines):
    """The same cluster's address, by way of these machines."""
    return re.sub(r"(127\.0\.0\.1:\d+,?)+", ",".join(machine.endpoint for machine in machines), address)


def status(address):
    return json.loads(upwell("status", "--address", address, "--json").stdout or "{}")


def is_whole(address, nodes):
    """So many nodes are ready, and every shard has all its copies."""
    now = status(address)
    ready = [node for node in now.get("nodes", []) if node["state"] == "ready"]
    return len(ready) >= nodes and all(len(shard["backups"]) >= min(nodes, 3) - 1 for shard in now["shards"])


def form(machines, *founder_flags):
    """The first founds a cluster and the others join. Returns the address that the founder printed."""
    address = machines[0].found(*founder_flags)
    for machine in machines[1:]:
        machine.join(address)
    assert wait_until(lambda: is_whole(address, len(machines)), 60)
    return address


def connect(address, machine):
    """As a script on that machine."""
    ray.init(address=address_of(address, machine))


def ask(address, code, seconds=30):
    """Runs a new script against the cluster, and returns the last line that it printed."""
    script = f"import upwell as ray; ray.init(address={address!r}, namespace='app')\n{code}"
    try:
        done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, timeout=seconds)
    except subprocess.TimeoutExpired:
        return f"no answer in {seconds} s"
    return (done.stderr if done.returncode else done.stdout).strip().rpartition("\n")[2][:200]


# Scripts for `ask`: a detached actor that is given 100 deposits, and a later look at it.
DEPOSIT = """
@ray.remote
class Account:
    total = 0
    def add(self, amount):
        self.total += amount
        return self.total
account = Account.options(name="account", lifetime="detached").remote()
print(ray.get([account.add.remote(1) for _ in range(100)])[-1])
"""
BALANCE = "print(ray.get(ray.get_actor('account').add.remote(0)))"
