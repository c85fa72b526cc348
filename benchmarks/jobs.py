"""Seconds that each feature of jobs takes on three nodes: `python -m benchmarks.jobs [SCALE ...]`.

At the scale of 1 a project has 200 files of 20 kB, and a job has 6 actors, 10,000 lines and 500 series of a metric.
Each time includes the start of its command's Python, and each answer is checked.
"""

import contextlib
import json
import os
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).parent.parent / "tests"))
from support import LocalCluster, until, write_files

_NODES, _ACTORS, _FILES, _FILE_BYTES, _LINES, _SERIES, _JOBS = 3, 6, 200, 20_000, 10_000, 500, 10

_JOB = """
    import os, sys, time, ray, ray.util.state
    from ray.util.metrics import Counter

    what, count, folder = sys.argv[1], int(sys.argv[2]), sys.argv[3]

    @ray.remote(num_cpus=1)
    class Simulator:
        steps = 0

        def step(self, may_fail=False):
            assert not may_fail
            self.steps += 1
            return self.steps

        def report(self):
            counter = Counter("steps", tag_keys=("number",))
            for number in range(count):
                print(number) if what == "print" else counter.inc(1, {"number": str(number)})

    def await_file(name):
        print(f"awaiting {name}")
        while not os.path.exists(f"{folder}/{name}"):
            time.sleep(0.01)

    if what in ("print", "count"):
        ray.get(Simulator.remote().report.remote())
        sys.exit()
    simulators = [Simulator.remote() for _ in range(count)]
    assert ray.get([it.step.remote() for it in simulators]) == [1] * count
    if what == "list":
        began_s = time.perf_counter()
        assert sum(it.class_name == "Simulator" for it in ray.util.state.list_actors(limit=2000)) == count
        print(time.perf_counter() - began_s)
    elif what == "wait":
        await_file("open")
    elif what == "grow":
        await_file("grow")
        ray.get(ray.remote(lambda: None).remote())
    assert what != "script's bug"
    assert ray.get([it.step.remote(what == "actor's bug") for it in simulators]) == [2] * count
"""

_CLIENT = """
    import sys, time
    from ray.job_submission import JobSubmissionClient

    client = JobSubmissionClient()
    job = client.submit_job(entrypoint=f"python job.py run {sys.argv[1]} .", runtime_env={"working_dir": "."})
    while not (status := client.get_job_status(job)).is_terminal():
        time.sleep(0.01)
    assert status == "SUCCEEDED"
"""


class _Lab:
    def __init__(self, scale: int, folder: Path) -> None:
        data = {f"data/{it}.txt": os.urandom(_FILE_BYTES // 2).hex() for it in range(_FILES * scale)}
        self.scale, self.actors, self.folder, self.seconds = scale, _ACTORS * scale, folder, dict[str, float]()
        self.project = write_files(folder / "project", {"job.py": _JOB, "client.py": _CLIENT, **data})
        self.cluster = LocalCluster(folder / "cluster")

    @contextlib.contextmanager
    def timing(self, name: str) -> Iterator[None]:
        began_s = time.perf_counter()
        yield
        self.seconds[name] = time.perf_counter() - began_s

    def command(self, *words: object) -> str:
        done = self.cluster.run(*words, cwd=self.project)
        assert done.returncode == 0, done.stderr
        return str(done.stdout)

    def submit(self, name: str, what: str, count: int, *flags: object) -> None:
        self.command("submit", "--name", name, *flags, "job.py", what, count, self.folder)

    def await_line(self, job: str, text: str) -> None:
        until(lambda: text in self.command("logs", job))

    def await_no_actors(self) -> None:
        until(lambda: not self.cluster.listed("actors"))


def _projects(lab: _Lab) -> None:
    with lab.timing("submit a project"):
        lab.submit("project", "wait", lab.actors, "--working-dir", ".")
    lab.await_line("project", "awaiting open")
    with lab.timing("explain"):
        lab.command("explain", "project")
    with lab.timing("stop, until its cores are free"):
        lab.command("stop", "project")
        lab.await_no_actors()
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda it: lab.submit(f"sweep-{it}", "run", 0, "--wait"), range(_JOBS * lab.scale)))
    with lab.timing("list jobs"):
        assert len(lab.cluster.listed("jobs")) == _JOBS * lab.scale + 1


def _output(lab: _Lab) -> None:
    with lab.timing("a job that prints"):
        lab.submit("lines", "print", lines := _LINES * lab.scale, "--wait")
    for flags in [], ["--actor", "Simulator"]:
        with lab.timing(" ".join(["logs", *flags[:1]])):
            assert len(lab.command("logs", "lines", *flags).splitlines()) == lines
    with lab.timing("a job that counts"):
        lab.submit("series", "count", series := _SERIES * lab.scale, "--wait")
    with lab.timing("list metrics"):
        assert len(json.loads(lab.command("list", "metrics", "--json", "--limit", series))) == series


def _mending(lab: _Lab) -> None:
    script = lab.project / "job.py"
    sound = script.read_text()
    for who, bug in ("actor", "assert not may_fail"), ("script", 'assert what != "script\'s bug"'):
        lab.submit(who, f"{who}'s bug", lab.actors, "--pause-on-error", "--working-dir", ".")
        until(lambda: lab.cluster.job(who)["state"] == "paused")  # noqa: B023
        script.write_text(sound.replace(bug, "pass"))
        with lab.timing(f"mend the {who}, until the job's end"):
            lab.command("resume", who, "--reload")
            lab.command("wait", who)
        script.write_text(sound)
        lab.await_no_actors()


def _sharing(lab: _Lab) -> None:
    lab.submit("patient", "wait", lab.actors, "--cpus", lab.actors)
    lab.await_line("patient", "awaiting open")
    with lab.timing("an urgent job that has another parked"):
        lab.submit("urgent", "run", lab.actors, "--cpus", lab.actors, "--priority", 1, "--wait")
    with lab.timing("the parked job goes on, and ends"):
        (lab.folder / "open").touch()
        lab.command("wait", "patient")
    lab.await_no_actors()
    for name in "elder", "younger":
        lab.submit(name, "grow", lab.actors // 2)
        lab.await_line(name, "awaiting grow")
    with lab.timing("two jobs in a deadlock end"):
        (lab.folder / "grow").touch()
        lab.command("wait", "elder")
        lab.command("wait", "younger")


def _frameworks(lab: _Lab) -> None:
    with lab.timing("a plain job"):
        lab.submit("plain", "run", lab.actors, "--wait")
    runtime_env = json.dumps({"py_executable": f"{sys.executable} -B"})
    with lab.timing("the same by a py_executable"):
        lab.submit("other", "run", lab.actors, "--runtime-env-json", runtime_env, "--wait")
    with lab.timing("the same by JobSubmissionClient"):
        lab.command("run", "client.py", lab.actors)
    lab.await_no_actors()
    lab.submit("state", "list", lab.actors)
    lab.seconds["list_actors"] = float(lab.command("wait", "state"))


def measure(scale: int, folder: Path) -> dict[str, float]:
    lab = _Lab(scale, folder)
    lab.cluster.up(_NODES, lab.actors // _NODES)
    parts: list[Callable[[_Lab], None]] = [_projects, _output, _mending, _sharing, _frameworks]
    try:
        for part in parts:
            part(lab)
            lab.await_no_actors()
    finally:
        lab.cluster.down()
    return lab.seconds


if __name__ == "__main__":
    found = []
    for scale in map(int, sys.argv[1:] or (1, 10)):
        with tempfile.TemporaryDirectory() as folder:
            found.append(measure(scale, Path(folder)))
    for name in found[0]:
        print(f"{name:40}", *(f"{it[name]:6.2f}" for it in found))
