"""The machines of `tools.machines`, which here may each have an address of their own and an uptime of their own."""

from tools.machines import *

FS_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, (2).to_bytes(4, sys.byteorder)


class Host(Machine):
    """A machine whose monotonic clock is `older_s` ahead. With `is_apart` it has a network namespace, so that
    its links can be cut."""

    def __init__(self, number, older_s=0, is_apart=False):
        super().__init__(number)
        self.ip, self.prefix = "127.0.0.1", ["unshare", "--time", f"--monotonic={older_s}"]
        if is_apart:
            self.ip = f"10.9.0.{number}"
            holder = subprocess.Popen(["unshare", "-n", "sleep", "1000"]).pid
            wait_until(lambda: os.readlink(f"/proc/{holder}/ns/net") != os.readlink("/proc/self/ns/net"), 5)
            self.inside = f"nsenter -n -t {holder}"
            self.prefix = [*self.inside.split(), *self.prefix]
            sh(
                "ip link show hub > /dev/null 2>&1 || (ip link add hub up type bridge && ip addr add "
                "10.9.0.254/24 dev hub)"
            )
            sh(f"ip link add v{number} up master hub type veth peer name eth0 netns {holder}")
            sh(f"{self.inside} sh -c 'ip link set lo up && ip link set eth0 up && ip addr add {self.ip}/24 dev eth0'")
        self.endpoint = f"{self.ip}:{7732 + number}"

    def start(self, *flags):
        self.flags = flags or getattr(self, "flags", ())
        command = [
            *self.prefix,
            UPWELL,
            "node",
            "--listen",
            self.endpoint,
            "--machine",
            f"m{self.number}",
            "--cpus",
            "2",
            "--dir",
            self.dir,
            "--id",
            self.id,
            "--store-bytes",
            "300000000",
            "--resources",
            json.dumps({f"m{self.number}": 100}),
            *map(str, self.flags),
        ]
        self.process = subprocess.Popen(command, stdout=open(self.log, "a"), stderr=subprocess.STDOUT)
        wait_until(lambda: self.is_listening() or not self.is_running(), 10)
        return self

    def real_disk(self):
        """An ext4 of its own, which also has its temporary files."""
        sh(
            f"truncate -s 2G {self.disk}.img && mkfs.ext4 -q {self.disk}.img && mount -o loop {self.disk}.img "
            f"{self.disk}"
        )
        sh(f"mkdir {self.disk}/tmp && sync -f {self.disk}")
        self.prefix = ["env", f"TMPDIR={self.disk}/tmp", *self.prefix]
        return self

    def is_listening(self):
        with socket.socket() as probe:
            return probe.connect_ex((self.ip, 7732 + self.number)) == 0

    def cut_link_to(self, other):
        for here, there in (self, other), (other, self):
            sh(
                f"{here.inside} nft 'add table ip cut; add chain ip cut in {{ type filter hook input priority 0; }}; "
                f"add rule ip cut in ip saddr {there.ip} drop'"
            )


def cut_power(*hosts):
    """What their `real_disk`s have not been made to write is lost. Under the control only the processes die."""
    power_off(*hosts)
    drop_unsynced(*hosts)


def drop_unsynced(*hosts):
    for host in () if CONTROL else hosts:
        folder = os.open(host.disk, os.O_RDONLY)
        fcntl.ioctl(folder, FS_IOC_SHUTDOWN, NO_LOG_FLUSH)
        os.close(folder)
        assert wait_until(lambda: subprocess.run(["umount", host.disk], capture_output=True).returncode == 0, 10)
        sh(f"mount -o loop {host.disk}.img {host.disk}")
