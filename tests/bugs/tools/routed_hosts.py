"""Machines that each have a network namespace, behind a router whose rules drop, reject or lose packets."""

import contextlib
import itertools
import threading

from harness import *

UPWELL = os.path.join(os.path.dirname(sys.executable), "upwell")
os.makedirs(f"{DIR}/home")
os.environ.update(HOME=f"{DIR}/home", UPWELL_KEY_FILE=f"{DIR}/cluster.key")
with open(os.open(f"{DIR}/cluster.key", os.O_CREAT | os.O_WRONLY, 0o600), "w") as _key:
    _key.write(os.urandom(32).hex())
with open("/proc/sys/net/ipv4/ip_forward", "w") as _forward:  # of the harness's namespace alone
    _forward.write("1")
_tables = itertools.count()


def sh(command, input=None):
    subprocess.run(command, shell=True, check=True, input=input, text=True)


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
            outcome[0] = f"{type(error).__name__}: {str(error).strip().splitlines()[-1][:200]}"

    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    thread.join(seconds)
    return outcome[0]


class Host:
    """Host N has the address 10.77.N.2. Its node, if it is started, has the ID N and the custom resource `mN`."""

    def __init__(self, number):
        self.number, self.id, self.ip, self.process = number, f"{number:08x}", f"10.77.{number}.2", None
        self.dir, self.log, self.link, self.env = f"{DIR}/node{number}", f"{DIR}/node{number}.log", f"host{number}", {}
        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep 3000"], stdout=subprocess.PIPE)
        holder.stdout.readline()
        self.enter = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        sh(
            "ip -batch -",
            f"link add {self.link} type veth peer name eth0 netns {holder.pid}\n"
            f"address add 10.77.{number}.1/24 dev {self.link}\nlink set {self.link} up\n",
        )
        self.sh(
            "ip -batch -",
            f"link set lo up\naddress add {self.ip}/24 dev eth0\nlink set eth0 up\n"
            f"route add default via 10.77.{number}.1\n",
        )

    @property
    def endpoint(self):
        return f"{self.ip}:7733"

    def sh(self, command, input=None):
        sh(f"{' '.join(self.enter)} {command}", input)

    def start(self, *flags):
        self.flags = flags or getattr(self, "flags", ())
        command = [
            *self.enter,
            UPWELL,
            "node",
            "--listen",
            self.endpoint,
            "--machine",
            f"m{self.number}",
            "--dir",
            self.dir,
            "--id",
            self.id,
            "--key-file",
            f"{DIR}/cluster.key",
            "--store-bytes",
            "200000000",
            "--resources",
            json.dumps({f"m{self.number}": 100}),
            *map(str, self.flags),
        ]
        self.process = subprocess.Popen(
            command, stdout=open(self.log, "a"), stderr=subprocess.STDOUT, env={**os.environ, **self.env}
        )

    def family(self):
        with contextlib.suppress(psutil.NoSuchProcess):
            if self.process and self.process.poll() is None:
                root = psutil.Process(self.process.pid)
                return [root, *root.children(recursive=True)]
        return []

    def send(self, number):
        for process in self.family():
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(number)

    def kill(self):
        self.send(signal.SIGKILL)
        self.process.wait()

    def script(self, code, *args):
        """A driver on this machine."""
        return subprocess.Popen(
            [*self.enter, sys.executable, "-c", code, *map(str, args)], stdin=-1, stdout=-1, text=True
        )


def address_of(hosts):
    return ",".join(host.endpoint for host in hosts)


def command(hosts, *words):
    with contextlib.suppress(subprocess.TimeoutExpired):
        done = subprocess.run(
            [UPWELL, *words, "--address", address_of(hosts)], capture_output=True, text=True, timeout=20
        )
        return done.stdout or done.stderr
    return ""


def status(hosts):
    with contextlib.suppress(ValueError):
        return json.loads(command(hosts, "status", "--json"))
    return {"nodes": [], "shards": []}


def is_whole(hosts):
    now, ids = status(hosts), {host.id for host in hosts}
    ready = {node["id"] for node in now["nodes"] if node["state"] == "ready"}
    voters = [node for node in now["nodes"] if "voter" in node["roles"] and node["id"] in ids]
    return (
        ready >= ids
        and len(voters) == min(5, len(hosts))
        and all(
            len(shard["backups"]) >= min(2, len(hosts) - 1)
            and (shard["primary"] == shard["home"] or shard["home"] not in ids)
            for shard in now["shards"]
        )
    )


def with_role(hosts, role):
    ids = [node["id"] for node in status(hosts)["nodes"] if role in node["roles"]]
    return [host for host in hosts if host.id in ids]


def publish(hosts):
    """Makes `cluster.test` their name, in the harness's namespace alone."""
    with open(f"{DIR}/hosts", "w") as file:
        file.write("127.0.0.1 localhost\n" + "".join(f"{host.ip} cluster.test\n" for host in hosts))
    sh(f"mount --bind {DIR}/hosts /etc/hosts")


def form(hosts, *flags, cpus=2):
    """Takes hosts, or their number."""
    hosts = [Host(number) for number in range(1, hosts + 1)] if isinstance(hosts, int) else hosts
    hosts[0].start("--cpus", cpus, *flags)
    hosts[0].flags = ("--cpus", cpus, "--join", address_of(hosts[:7]))
    for host in hosts[1:]:
        host.start(*hosts[0].flags)
    assert wait_until(lambda: is_whole(hosts), 90)
    return hosts


@contextlib.contextmanager
def rules(*lines):
    """The router applies these rules of nftables meanwhile."""
    table = f"fault{next(_tables)}"
    sh(
        "nft -f -",
        f"table ip {table} {{\nchain routed {{\ntype filter hook forward priority 0\n" + "\n".join(lines) + "\n}\n}\n",
    )
    try:
        yield
    finally:
        sh(f"nft delete table ip {table}")


def one_way(senders, receivers, fate="drop"):
    senders, receivers = ("{ " + ", ".join(host.ip for host in side) + " }" for side in (senders, receivers))
    return f"ip saddr {senders} ip daddr {receivers} {fate}"


def cut(some, others, fate="drop"):
    return rules(one_way(some, others, fate), one_way(others, some, fate))


def form_in_order(count, cpus=1):
    """Each joins after the last, so the first five vote and each three in a row hold each other's shards."""
    hosts = [Host(number) for number in range(1, count + 1)]
    form(hosts[:3], cpus=cpus)
    for host in hosts[3:]:
        host.start(*hosts[0].flags)
        assert wait_until(lambda: "this node has joined" in open(host.log).read(), 30)
    assert wait_until(
        lambda: is_whole(hosts) and not any(shard.get("learners") for shard in status(hosts)["shards"]), 60
    )
    time.sleep(2)
    return hosts


def kill_together(hosts):
    for how in signal.SIGSTOP, signal.SIGKILL:
        for host in hosts:
            host.send(how)
    for host in hosts:
        host.process.wait()
