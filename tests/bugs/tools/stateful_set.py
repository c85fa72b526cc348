"""A mock StatefulSet, which runs deploy/kubernetes/start and found unchanged.

Each pod has its own network, PID, mount, IPC and UTS namespaces, a new overlay as its root, a volume that lasts,
no capabilities, and a new address at each start. /etc/hosts stands for the headless service."""

import urllib.request

from tools.operating import *

SCRIPTS = PACKAGE.parents[1] / "deploy/kubernetes"
BIN = os.path.dirname(sys.executable)


def sh(text):
    subprocess.run(["sh", "-ec", text], check=True)


class Pods:
    def __init__(self, count=4, flags="", found="", overlay=""):
        self.overlay = overlay
        self.ips, self.processes, self.serial, self.flags, self.count = {}, {}, 1, flags, count
        (WORK / "key").mkdir()
        (WORK / "key/cluster.key").write_text(os.urandom(32).hex() + "\n")
        (WORK / "key/cluster.key").chmod(0o440)
        self.publish()
        sh(
            f"mount --bind {WORK}/hosts /etc/hosts; ip link add br0 type bridge; "
            "ip link set br0 address 02:00:00:00:00:01; ip addr add 10.77.0.1/24 dev br0; ip link set br0 up"
        )
        os.environ.update(UPWELL_KEY_FILE=f"{WORK}/key/cluster.key", UPWELL_ADDRESS="upwell:7733")
        for n in range(count):
            self.start(n)
        assert until(lambda: "volume is empty" in self.log(0)), self.log(0)
        if found is not None:
            assert (said := self.exec(0, f"sh {SCRIPTS}/found {found}"))[0] == 0, said
            assert self.all_ready(), self.log(0)

    def publish(self):
        with open(WORK / "hosts", "r+" if (WORK / "hosts").exists() else "w") as file:
            file.write(
                (
                    "127.0.0.1 localhost\n" + "".join(f"{ip} upwell\n{ip} upwell-{n}\n" for n, ip in self.ips.items())
                ).ljust(2000, "\n")
            )

    def env(self, n):
        return dict(
            PATH=f"{BIN}:/usr/sbin:/usr/bin:/sbin:/bin",
            HOME="/home/upwell",
            POD_NAME=f"upwell-{n}",
            POD_IP=self.ips[n],
            MACHINE=f"m{n}",
            SERVICE="upwell",
            DATA_DIR="/data/node",
            RUN_DIR="/tmp",
            UPWELL_KEY_FILE="/key/cluster.key",
            UPWELL_ADDRESS="upwell:7733",
        )

    def start(self, n, ip=None):
        self.serial += 1
        self.ips[n], layer, volume = (
            ip or f"10.77.0.{self.serial}",
            Path(f"/tmp/layer{self.serial}"),
            WORK / f"volume{n}",
        )
        layer.mkdir()
        (layer / "boot").write_text(f"{n + 1:08x}-0000-4000-8000-000000000000\n")  # each pod is on a machine of its own
        (volume / "var-tmp").mkdir(parents=True, exist_ok=True)
        script = f"""
            touch {layer}.born; until ip link show eth0 > /dev/null 2>&1; do sleep 0.05; done
            ip addr add {self.ips[n]}/24 dev eth0; ip link set eth0 up; ip link set lo up; hostname upwell-{n}
            cd {layer}; mkdir upper work root upper/tmp; chmod 1777 upper/tmp
            python -c 'import os; os.setxattr("upper/tmp", "trusted.overlay.opaque", b"y")'
            mount -t overlay overlay -o lowerdir=/,upperdir=upper,workdir=work{self.overlay} root
            cd root; mkdir -p data key home/upwell old
            mkdir -p .{CHECKOUT}; mount --bind -o ro {CHECKOUT} .{CHECKOUT}
            mount --bind {volume} data; mount --bind {volume}/var-tmp var/tmp
            mount --bind -o ro {WORK}/key key; mount --bind {WORK}/hosts etc/hosts
            mount -t proc proc proc; mount --rbind /dev dev
            mount -t tmpfs -o size=64m shm dev/shm; mount -t sysfs -o ro sys sys
            mount --bind {layer}/boot proc/sys/kernel/random/boot_id
            pivot_root . old; cd /; umount -l old
            setpriv --no-new-privs --bounding-set=-all sh {SCRIPTS}/start \
                --cpus 2 --store-bytes 300000000 {self.flags}
            exit $?"""
        self.processes[n] = process = subprocess.Popen(
            ["unshare", "-nmpuif", "--kill-child", "sh", "-ec", script],
            env=self.env(n),
            stdin=subprocess.DEVNULL,
            stdout=open(WORK / f"pod{n}.log", "a"),
            stderr=subprocess.STDOUT,
        )
        assert until(Path(f"{layer}.born").exists)
        mac = f"02:00:00:00:01:{int(self.ips[n].split('.')[3]):02x}"
        sh(
            f"ip link add v{self.serial} type veth peer name eth0 address {mac} netns {process.pid}; "
            f"ip link set v{self.serial} master br0 up"
        )
        self.publish()

    def init(self, n):
        return psutil.Process(self.processes[n].pid).children()[0]

    def exec(self, n, text, **options):
        return execute("nsenter", "-a", "-t", self.init(n).pid, "sh", "-c", text, env=self.env(n), **options)

    def put(self, n, path, text):
        Path(f"/proc/{self.init(n).pid}/root{path}").write_text(textwrap.dedent(text))

    def delete(self, *pods, grace=100):
        """SIGTERM, and SIGKILL after the grace. Returns whether all had exited by then."""
        for n in pods if grace else ():
            min(self.init(n).children(), key=lambda it: it.pid).terminate()
        in_time = until(lambda: all(self.processes[n].poll() is not None for n in pods), grace)
        for first in [self.init(n) for n in pods if self.processes[n].poll() is None]:
            first.kill()
        for n in pods:
            self.processes.pop(n).wait()
            del self.ips[n]
        self.publish()
        return in_time

    def lose_volume(self, n):
        shutil.rmtree(WORK / f"volume{n}")

    def is_ready(self, n):
        try:
            return (
                urllib.request.build_opener(urllib.request.ProxyHandler({}))
                .open(f"http://{self.ips[n]}:7734/readyz", timeout=3)
                .status
                == 200
            )
        except OSError:
            return False

    def all_ready(self, seconds=40):
        return until(lambda: all(map(self.is_ready, self.ips)), seconds)

    def roll(self, pause=2):
        """`kubectl rollout restart`."""
        for n in sorted(self.ips, reverse=True):
            assert self.delete(n), f"pod {n} did not drain"
            self.start(n)
            assert until(lambda: self.is_ready(n), 60), self.log(n)
            time.sleep(pause)

    def upwell(self, *words, **options):
        return execute(f"{BIN}/upwell", *words, **options)

    def log(self, n):
        return (WORK / f"pod{n}.log").read_text(errors="replace")
