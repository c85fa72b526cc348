"""An operator's machine, with its own home and /tmp, and the `upwell` command as a separate process."""

import textwrap
from pathlib import Path

import harness
from harness import *

WORK = Path(DIR)
for _name, _place in ("tmp", "/tmp"), ("shm", "/dev/shm"):  # in this case's own mount namespace
    subprocess.run(["mount", "-t", "tmpfs", _name, _place], check=True)
(WORK / "home").mkdir()
os.environ["HOME"] = str(WORK / "home")
os.chdir(WORK / "home")


def until(condition, seconds=30):
    end = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < end:
        time.sleep(0.1)
    return value


def write(name, text):
    Path(name).parent.mkdir(parents=True, exist_ok=True)
    Path(name).write_text(textwrap.dedent(text))
    return name


def edit(name, old, new):
    text = Path(name).read_text()
    assert old in text, old
    Path(name).write_text(text.replace(old, new))


def launch(*command, **options):
    """Its output goes to a file, since a pipe stays open for as long as any child has it."""
    out = tempfile.TemporaryFile("w+")
    process = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=out, stderr=out, **options)
    process.output = lambda: os.pread(out.fileno(), 1 << 26, 0).decode(errors="replace").strip()
    return process


def finish(process, seconds=60):
    """Its status, or "hung", and all that it printed."""
    try:
        status = process.wait(seconds)
    except subprocess.TimeoutExpired:
        process.kill()
        status = "hung"
    return status, process.output()


def last_line(text):
    return text.rpartition("\n")[2][:400]


class Cluster:
    """One that `upwell up` starts."""

    python = sys.executable

    def __init__(self, name="cluster"):
        self.dir = WORK / name

    def launch(self, verb, *words, **options):
        return launch(self.python, "-m", "upwell", verb, "--dir", self.dir, *words, **options)

    def upwell(self, verb, *words, seconds=90, **options):
        return finish(self.launch(verb, *words, **options), seconds)

    def must(self, verb, *words, **options):
        status, text = self.upwell(verb, *words, **options)
        assert status == 0, (verb, status, text)
        return text

    def up(self, *flags, nodes=3, cpus=2):
        is_new = not (self.dir / "cluster.json").exists()
        self.must("up", *(["--nodes", nodes, "--cpus", cpus, "--store-bytes", 300_000_000, *flags] if is_new else []))
        self.address = self.status()["address"]
        return self

    def down(self):
        self.must("down")
        return self

    def status(self):
        return json.loads(self.upwell("status", "--json")[1])

    def listed(self, kind):
        return json.loads(self.must("list", kind, "--json"))

    def state(self, job):
        return next((row["state"] for row in self.listed("jobs") if row.get("name") == job), None)

    def reaches(self, job, *states, seconds=40):
        return until(lambda: self.state(job) in states, seconds)

    def node_of(self, actor):
        """By its class or its name."""
        rows = lambda: [row for row in self.listed("actors") if f'"{actor}"' in json.dumps(row) and row.get("node")]
        return until(rows)[0]["node"]

    def kill(self, node):
        """With its workers, as losing a machine would."""
        root = psutil.Process(next(it["pid"] for it in self.status()["nodes"] if it["id"] == node))
        harness._kill_all([root, *root.children(recursive=True)])

    def script(self, text, seconds=60, name="driver.py"):
        """Runs it as a driver that has connected, and returns what it printed."""
        Path(name).write_text(
            f"import upwell as ray\nray.init({self.address!r}, namespace='app')\n{textwrap.dedent(text)}"
        )
        status, text = finish(launch(self.python, name), seconds)
        return text if status != "hung" else f"{text}\nno answer in {seconds} s".strip()
