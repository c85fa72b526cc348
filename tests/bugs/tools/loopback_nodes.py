"""Nodes started one by one with `upwell node`, on loopback, as on several machines."""

from tools.operating import *


class Nodes:
    def __init__(self, count, *founding, python=sys.executable, flags=()):
        self.processes, self.python, self.flags = {}, python, flags
        os.environ["UPWELL_KEY_FILE"] = self.key = str(WORK / "cluster.key")
        Path(self.key).write_text(os.urandom(32).hex() + "\n")
        Path(self.key).chmod(0o600)
        self.address = self.at(*range(1, count + 1))
        self.start(1, "--found", *founding)
        for n in range(2, count + 1):
            self.start(n)
        copies = int(dict(zip(founding, founding[1:])).get("--copies", 3))
        assert self.settled(copies), self.upwell("status")
        time.sleep(1)

    def at(self, *nodes):
        return ",".join(f"127.0.0.1:{7800 + n}" for n in nodes)

    def start(self, n, *flags):
        command = [
            self.python,
            "-m",
            "upwell",
            "node",
            "--dir",
            WORK / f"node{n}",
            "--id",
            f"{n:08x}",
            "--listen",
            self.at(n),
            "--join",
            self.address,
            "--key-file",
            self.key,
            "--machine",
            f"m{n}",
            "--cpus",
            2,
            "--resources",
            json.dumps({f"n{n}": 100}),
            "--store-bytes",
            300_000_000,
            *self.flags,
            *flags,
        ]
        self.processes[n] = subprocess.Popen(
            list(map(str, command)),
            stdin=subprocess.DEVNULL,
            stdout=open(WORK / f"node{n}.log", "a"),
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )

    def kill(self, *nodes):
        """Together, and with their workers."""
        for n in nodes:
            self.processes[n].send_signal(signal.SIGSTOP)
        for n in nodes:
            root = psutil.Process(self.processes[n].pid)
            harness._kill_all([root, *root.children(recursive=True)])
            self.processes.pop(n).wait()

    def power_cut(self):
        self.kill(*self.processes)
        subprocess.run("rm -rf /dev/shm/*", shell=True)  # this case's own tmpfs, as after a reboot

    def upwell(self, verb, *words, address=None, **options):
        return execute(self.python, "-m", "upwell", verb, "--address", address or self.address, *words, **options)

    def status(self):
        status, text = self.upwell("status", "--json")
        return json.loads(text) if status == 0 else {"nodes": [], "shards": [], "waiting": None}

    def settled(self, copies=3, seconds=40):
        def check():
            status = self.status()
            return sum(it["ready"] for it in status["shards"]) == len(self.processes) and all(
                len(it["backups"]) >= copies - 1 for it in status["shards"]
            )

        return until(check, seconds)

    def script(self, text, seconds=60, address=None):
        name = f"script{os.urandom(3).hex()}.py"
        Path(name).write_text(
            f"import upwell as ray\nray.init({address or self.address!r}, namespace='app')\n{textwrap.dedent(text)}"
        )
        status, text = execute(self.python, name, seconds=seconds)
        return text if status != "hung" else f"{text}\nno answer in {seconds} s".strip()

    def log(self, n):
        return (WORK / f"node{n}.log").read_text(errors="replace")
