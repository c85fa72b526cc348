"""The machines of `tools.machines`, which here each have a small memory of their own. That needs the `memory`
controller of cgroup v1."""

import textwrap

from tools.machines import *

MB = 1 << 20
_boxes = []


def new_cgroup(name, megabytes):
    """Below this process's own."""
    own = re.search(r":memory:/(.*)", Path("/proc/self/cgroup").read_text())[1]
    (cgroup := Path("/sys/fs/cgroup/memory", own, f"{Path(DIR).name}-{name}")).mkdir()
    (cgroup / "memory.limit_in_bytes").write_text(str(megabytes * MB))
    return cgroup


class Box(Machine):
    """A machine whose node and workers have so many MB between them.

    They are shown their limit and their use as in a container, by cgroup v2's files in `/sys/fs/cgroup`, which is
    where the engine looks. Without `in_container` they see the machine's real cgroups, and are in one of those, as
    under Slurm or systemd."""

    def __init__(self, number, memory_mb, in_container=True):
        super().__init__(number)
        self.limit, self.cgroup, self.prefix = memory_mb * MB, new_cgroup(number, memory_mb), ""
        _boxes.append(self)
        if in_container:
            self.shown = Path(tempfile.mkdtemp(dir=DIR))
            sh(f"mount -t tmpfs shown {self.shown}")
            self._show()
            threading.Thread(target=self._keep_showing, daemon=True).start()
            self.prefix = f"mount --bind {self.shown} /sys/fs/cgroup;"

    def _show(self):
        used = dict(line.split() for line in (self.cgroup / "memory.stat").read_text().splitlines())
        stat = f"anon {used['rss']}\nshmem {used['shmem']}\ninactive_file {used['inactive_file']}\n"
        for name, text in dict(
            max=self.limit, current=(self.cgroup / "memory.usage_in_bytes").read_text(), stat=stat
        ).items():
            (self.shown / "draft").write_text(str(text))
            (self.shown / "draft").rename(self.shown / f"memory.{name}")

    def _keep_showing(self):
        with contextlib.suppress(OSError):
            while True:
                self._show()
                time.sleep(0.02)

    def start(self, *flags):
        """Its store has the default size, 30% of its memory."""
        self.flags = flags or getattr(self, "flags", ())
        enter = ["unshare", "-m", "sh", "-c", f'echo $$ > {self.cgroup}/cgroup.procs; {self.prefix} exec "$@"', "sh"]
        command = [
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
            "--resources",
            json.dumps({f"m{self.number}": 100}),
            *map(str, self.flags),
        ]
        self.process = subprocess.Popen(enter + command, stdout=open(self.log, "a"), stderr=subprocess.STDOUT)
        wait_until(lambda: self.is_listening() or not self.is_running(), 10)
        return self

    def kills(self):
        """How many of its processes the kernel has killed for lack of memory."""
        return int(re.search(r"oom_kill (\d+)", (self.cgroup / "memory.oom_control").read_text())[1])


def answer(refs, seconds=40):
    """The value, or else the name of the error."""
    try:
        return ray.get(refs, timeout=seconds)
    except ray.exceptions.RayError as error:
        return type(error).__name__


def program(text, *args):
    """The command that runs this as a script."""
    path = Path(tempfile.mkdtemp(dir=DIR), "script.py")
    path.write_text(textwrap.dedent(text))
    return [sys.executable, str(path), *map(str, args)]


@contextlib.contextmanager
def memory_limit(megabytes):
    """Puts this process, and all that it then starts, in a new cgroup below its own, as a container would."""
    inner = new_cgroup("all", megabytes)
    try:
        (inner / "cgroup.procs").write_text(str(os.getpid()))
        yield
    finally:
        (inner.parent / "cgroup.procs").write_text(str(os.getpid()))
        ray.shutdown()
        while members := (inner / "cgroup.procs").read_text().split():
            for pid in members:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(int(pid), signal.SIGKILL)
            time.sleep(0.1)
        inner.rmdir()


@contextlib.contextmanager
def small_disk(megabytes):
    """The nodes' folders share one of this size."""
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m,mode=700", "disk", DIR], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", DIR], check=True)


def run(main):
    """The harness's, but the cgroups are emptied and removed first."""

    def remove(box):
        harness._kill_all(
            it for it in psutil.Process(1).children(recursive=True) if it.pid != os.getpid()
        )  # only this namespace's
        return subprocess.run(["rmdir", box.cgroup], capture_output=True).returncode == 0

    def main_then_tidy():
        try:
            is_wrong = main()
            os.dup2(os.open(os.devnull, os.O_WRONLY), 2)  # The driver would now warn that its cluster has gone.
            return is_wrong
        finally:
            for box in _boxes:
                wait_until(lambda: remove(box), 20)
            os.system(f"umount --lazy --quiet {DIR}/tmp* 2> /dev/null")

    harness.run(main_then_tidy)
