"""What the cluster keeps of a job's output and of a program's metrics, and that no recovery repeats any of it."""

import json
import os
import re
import subprocess

import pytest

import upwell
from support import until, write_files
from upwell.util.metrics import Counter, Gauge, Histogram

TRAINING = """
    import asyncio, os, sys, time, ray
    from ray.util.metrics import Counter, Gauge, Histogram

    ticks = Counter("ticks", tag_keys=("by",))

    def tick(by, number):
        print(by, number)
        ticks.inc(1, {"by": by})

    @ray.remote
    class Looper:
        def run(self):
            for number in range(ROUNDS):
                print("the same line")
                for _ in range(100):
                    ticks.inc(0.5, {"by": "inner loop"})
                tick("loop", number)
                time.sleep(0.03)

    @ray.remote
    class Learner:
        def step(self, number):
            tick("call", number)
            Histogram("sizes", boundaries=[10]).observe(number)

    @ray.remote
    class Server:
        async def answer(self, number):
            await asyncio.sleep(0.001)
            tick("async", number)

    ROUNDS = 200
    looped, learner, server = Looper.remote().run.remote(), Learner.options(name="head").remote(), Server.remote()
    for number in range(ROUNDS):
        ray.get([learner.step.remote(number), server.answer.remote(number), ray.remote(tick).remote("task", number)])
        tick("script", number)
        Gauge("round").set(number)
        while number % 50 == 49 and not os.path.exists(f"{sys.argv[1]}/{number + 1}"):
            ray.get(ray.remote(time.sleep).remote(0.05))
    ray.get(looped)
"""


def numbers_by(author, text):
    return [int(number) for number in re.findall(rf"^(?:\(.*\) )?{author} (\d+)$", text, re.MULTILINE)]


def figures_of(cluster):
    rows = cluster.listed("metrics")
    return {(row["name"], *row["labels"].values()): (row["value"], row["count"]) for row in rows}


def test_each_line_is_kept_once_and_each_update_counted_once_through_deaths_and_a_restart(own_cluster, tmp_path):
    own_cluster.up(4, 2)
    script = write_files(tmp_path, {"job.py": TRAINING}) / "job.py"
    job = own_cluster.command("submit", "--name", "run", script, tmp_path).strip()
    with (
        open(tmp_path / "followed", "w") as followed,
        subprocess.Popen(own_cluster.command_line("logs", "run", "-f"), stdout=followed) as follower,
    ):
        try:
            for stage, victim in enumerate(["Looper", "SubmittedScript", "Server", None]):
                until(lambda: f"script {50 * stage + 1}\n" in (tmp_path / "followed").read_text())  # noqa: B023
                own_cluster.kill(own_cluster.node_of(victim)) if victim else own_cluster.down()
                own_cluster.command("up")
                (tmp_path / str(50 * stage + 50)).touch()
            own_cluster.command("wait", "run")
            assert follower.wait(60) == 0
        finally:
            follower.kill()
    own_cluster.kill(job[:8])
    text = own_cluster.command("logs", "run")
    assert text == (tmp_path / "followed").read_text()
    assert numbers_by("script", text) == list(range(200))
    for author in "loop", "call", "async", "task":
        assert sorted(numbers_by(author, text)) == list(range(200)), author
    assert text.count("the same line") == 200
    for actor in "Learner", "head":
        lines = own_cluster.command("logs", "run", "--actor", actor).splitlines()
        assert len(lines) == 200 and all(line.startswith("(Learner pid=") for line in lines)
    counts = {("ticks", author): (200, None) for author in ("script", "loop", "call", "async", "task")}
    others = {("ticks", "inner loop"): (10_000, None), ("round",): (199, None), ("sizes",): (99.5, 200)}
    assert figures_of(own_cluster) == counts | others


SORTS = """
    import os, subprocess, sys, threading, time, ray
    from concurrent.futures import ThreadPoolExecutor
    from ray.util.metrics import Counter, Gauge

    def tick(by, number):
        time.sleep(0.05)
        print(f"{by} {number}\\n{by} again\\n", end="")
        print(f"{by} once more\\n", end="")
        Counter("ticks", tag_keys=("by", "kind")).inc(1, {"by": by, "kind": str(number % 3)})

    def pooled(by):
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(tick, [by] * 450, range(450)))

    @ray.remote(num_cpus=0)
    class Worker:
        def begin(self):
            Gauge("envs").set(10)

        def pooled(self):
            pooled("actor")

    @ray.remote(num_cpus=0, checkpoint="pickle")
    class Pickled:
        def run(self):
            number = 0
            while number < 200:
                tick("pickled", number)
                number += 1
                ray.savepoint()

    workers = [Worker.remote() for _ in range(3)]
    ray.get([it.begin.remote() for it in workers])
    helper = subprocess.Popen("echo helper 0; sleep 0.2; echo helper 1 >&2", shell=True)
    print("beside 0")
    helper.wait()
    os.system("echo system 0")
    refs = [ray.remote(pooled).remote("task"), workers[0].pooled.remote(), Pickled.remote().run.remote()]
    pooled("script")
    ray.get(refs)
    ray.get([it.begin.remote() for it in workers])
"""


def test_threads_commands_and_pickled_actors_are_kept_and_counted_once_and_gauges_summed(own_cluster, tmp_path):
    own_cluster.up(4, 2)
    own_cluster.command("submit", "--name", "run", write_files(tmp_path, {"job.py": SORTS}) / "job.py")
    until(lambda: "pickled 60\n" in own_cluster.command("logs", "run"))
    own_cluster.kill(own_cluster.node_of("Worker"))
    own_cluster.down()
    own_cluster.command("up")
    waited = own_cluster.run("wait", "run")
    assert waited.returncode == 0, waited.stderr
    text, figures = own_cluster.command("logs", "run", "-f"), figures_of(own_cluster)
    for author, count in {"task": 450, "actor": 450, "script": 450, "pickled": 200}.items():
        assert sorted(numbers_by(author, text)) == list(range(count)), author
        assert text.count(f"{author} once more") == count, author
        assert sum(figures["ticks", author, kind][0] for kind in "012") == count, author
    for shown in text, waited.stdout + waited.stderr:
        assert [sorted(numbers_by(it, shown)) for it in ("helper", "beside", "system")] == [[0, 1], [0], [0]]
    assert figures["envs",] == (30, None)


def test_all_kinds_of_output_are_kept_as_whole_lines(shared_cluster, tmp_path):
    source = r"""
        import atexit, ctypes, os, sys, time, upwell

        @upwell.remote
        class Noisy:
            def speak(self):
                os.system("echo from a child >&2")
                print("from Python")

        class Last:
            def __del__(self):
                print("from a finaliser", end="")

        last = Last()
        print("begun é", end="", flush=True)
        time.sleep(1)
        upwell.get(Noisy.remote().speak.remote())
        print(" and ended")
        os.write(2, b"\r1/3\r2/3\r3/3\n\xff\n")
    """
    shared_cluster.command("submit", "--name", "noisy", write_files(tmp_path, {"job.py": source}) / "job.py")
    rows = list(map(json.loads, shared_cluster.command("logs", "noisy", "-f", "--json").splitlines()))
    assert sorted((row["stream"], (row["source"] or "-").split()[0], row["text"]) for row in rows) == [
        ("stderr", "-", "3/3"),
        ("stderr", "-", "\N{REPLACEMENT CHARACTER}"),
        ("stderr", "Noisy", "from a child"),
        ("stdout", "-", "begun é and ended"),
        ("stdout", "-", "from a finaliser"),
        ("stdout", "Noisy", "from Python"),
    ]
    assert shared_cluster.command("logs", "noisy", "--tail", 1) == "from a finaliser\n"
    assert "no actor of this job" in shared_cluster.run("logs", "noisy", "--actor", "Quiet").stderr


@pytest.mark.parametrize(("ending", "status"), [("ctypes.CDLL(None)._exit(4)", 4), ("ctypes.string_at(8)", 1)])
def test_a_script_that_never_returns_to_python_has_its_output_and_status_kept(shared_cluster, tmp_path, ending, status):
    script = write_files(tmp_path, {"job.py": f"import ctypes\nprint('last words')\n{ending}"}) / "job.py"
    shared_cluster.run("submit", "--wait", "--name", name := f"abrupt-{status}", script)
    assert shared_cluster.command("logs", name).count("last words") == 1
    assert [shared_cluster.job(name)[key] for key in ("state", "exit_status")] == ["failed", status]


def test_beyond_its_limit_a_job_keeps_its_beginning_and_its_end_and_says_so(own_cluster, tmp_path):
    source = """
        import hashlib, time
        for number in range(40_000):
            print(number, hashlib.shake_128(b"%d" % number).hexdigest(500))
            if number % 500 == 0:
                time.sleep(0.2)
    """
    own_cluster.up(3, 1)
    own_cluster.command("submit", "--name", "flood", write_files(tmp_path, {"job.py": source}) / "job.py")
    until(lambda: own_cluster.job("flood")["state"] == "ended")
    head, tail = re.split(r"\(upwell\) \d+ writes have been left out here.*\n", own_cluster.command("logs", "flood"))
    head, tail = ([int(line.split()[0]) for line in lines] for lines in (head.splitlines(), tail.splitlines()[1:]))
    assert head == list(range(len(head))) and tail == list(range(tail[0], 40_000))
    assert len(head) > 5000 and len(tail) > 15_000


def test_metrics_of_a_driver_and_of_a_thread_are_counted(on_cluster):
    @upwell.remote
    def count_in_threads(counter):
        from concurrent.futures import ThreadPoolExecutor

        with ThreadPoolExecutor(2) as pool:
            list(pool.map(counter.inc, [1, 2, 3]))

    name = f"counted_{os.getpid()}"
    counter = Counter(name, tag_keys=("kind",)).set_default_tags({"kind": "any"})
    for _ in range(1000):
        counter.inc()
    upwell.get(count_in_threads.remote(counter))
    until(lambda: figures_of(on_cluster).get((name, "any")) == (1006, None))


def test_bad_metrics_are_refused_as_by_ray():
    with pytest.raises(ValueError, match="Empty name"):
        Counter("")
    with pytest.raises(TypeError, match="tuple"):
        Gauge("level", tag_keys=["a"])
    with pytest.raises(ValueError, match="boundaries"):
        Histogram("sizes")
    with pytest.raises(ValueError, match="must be >0"):
        Counter("count").inc(0)
    with pytest.raises(ValueError, match="Missing value for tag"):
        Counter("count", tag_keys=("a",)).inc()
    with pytest.raises(TypeError, match="int or float"):
        Gauge("level").set("high")
    with pytest.warns(UserWarning, match="are dropped"):
        Gauge("train/loss").set(1)
    assert not upwell.is_initialized()
