"""A job that pauses at an error, and goes on with edits."""

import re
import subprocess

import pytest

from support import until, write_files
from upwell._commands.handled_errors import handlers_in

PROJECT = {
    "rules.py": "def reward(number):\n    return number\n\ndef label():\n    return 'old'\n",
    "workers.py": """
        import ray, rules

        @ray.remote(num_cpus=0)
        class Learner:
            def __init__(self):
                self.seen = []

            def update(self, batch):
                number = batch.pop()
                scale = self.decay if number >= 3 else 1
                self.seen.append(number * scale)
                return len(self.seen)

            def all(self):
                return self.seen

        @ray.remote(num_cpus=0)
        class Simulator:
            steps = 0

            async def step(self):
                self.steps += 1
                return [rules.reward(self.steps)]

        @ray.remote
        def evaluate():
            return rules.label()
    """,
    "train.py": """
        import os, sys, time, ray, rules
        from workers import Learner, Simulator, evaluate

        def main():
            learner, simulator = Learner.options(checkpoint=sys.argv[2]).remote(), Simulator.remote()
            for _ in range(5):
                updated, seen = learner.update.remote(simulator.step.remote()), learner.all.remote()
                print(ray.get(updated), ray.get(seen), ray.get(evaluate.remote()), rules.label())
            while not os.path.exists(sys.argv[1]):
                time.sleep(0.05)
            ray.get(learner.update.remote(simulator.step.remote()))
            print(ray.get(learner.all.remote()), ray.get(evaluate.remote()), rules.label())

        main()
    """,
}


def edit(path, old, new):
    text = path.read_text()
    assert old in text
    path.write_text(text.replace(old, new))


def await_pause(cluster, name):
    until(lambda: cluster.job(name)["state"] != "running")
    assert cluster.job(name)["state"] == "paused", cluster.command("logs", name)


@pytest.mark.parametrize(("flags", "checkpoint"), [(["--working-dir", "."], "auto"), ([], "pickle")])
def test_a_job_is_mended_and_keeps_its_state_through_deaths_before_and_after(own_cluster, tmp_path, flags, checkpoint):
    own_cluster.up(4, 1)
    folder, gate = write_files(tmp_path / "project", PROJECT), tmp_path / "gate"
    own_cluster.run("submit", "--name", "run", "--pause-on-error", *flags, "train.py", gate, checkpoint, cwd=folder)
    await_pause(own_cluster, "run")
    assert "Learner.update raised AttributeError" in own_cluster.command("explain", "run")
    with subprocess.Popen(own_cluster.command_line("wait", "run"), stderr=subprocess.PIPE, text=True) as waiting:
        first = waiting.stderr.readline()
        waiting.kill()
    assert "paused: Learner.update raised AttributeError" in first
    own_cluster.kill(own_cluster.node_of("Learner"))
    own_cluster.command("up")

    assert "none of the job's code has been edited" in own_cluster.run("resume", "run", "--reload").stderr
    edit(folder / "workers.py", "self.seen = []", "self.seen, self.decay = [], 10")
    edit(folder / "train.py", "range(5)", "range(6)")
    refusal = own_cluster.run("resume", "run", "--reload")
    assert refusal.returncode == 1 and own_cluster.job("run")["state"] == "paused"
    assert "Learner.__init__: it has run already" in refusal.stderr and "main: the script may be" in refusal.stderr

    write_files(folder, PROJECT | {"scales.py": "DECAY = 10"})
    edit(folder / "workers.py", "import ray, rules", "import ray, rules, scales")
    edit(folder / "workers.py", "self.decay", "scales.DECAY")
    edit(folder / "rules.py", "return number", "return -number")
    edit(folder / "rules.py", "'old'", "'new'")
    folder = folder.rename(tmp_path / "elsewhere")
    assert "--working-dir" in own_cluster.run("resume", "run", "--reload").stderr
    own_cluster.command("resume", "run", "--reload", "--working-dir", folder)
    until(lambda: "\n5 [" in own_cluster.command("logs", "run"))
    assert "not paused" in own_cluster.run("resume", "run").stderr
    own_cluster.down()
    own_cluster.command("up")
    gate.touch()
    assert own_cluster.command("wait", "run").splitlines() == [
        "1 [1] old old",
        "2 [1, 2] old old",
        "3 [1, 2, 30] new new",
        "4 [1, 2, 30, -4] new new",
        "5 [1, 2, 30, -4, -5] new new",
        "[1, 2, 30, -4, -5, -6] new new",
    ]


BUGGY = {
    "workers.py": """
        import ray
        from ray.util.metrics import Counter

        @ray.remote(num_cpus=1)
        class Learner:
            def __init__(self):
                self.seen, self.samples = [], Counter("samples")

            def update(self, number):
                assert number != 5
                self.seen.append(number)
                self.samples.inc()
                print("learnt", number)
                return len(self.seen)

        @ray.remote(num_cpus=0)
        def sample(number):
            assert number != 10
            return number
    """,
    "train.py": """
        import sys, ray, workers

        def main():
            learner = workers.Learner.remote()
            with open(sys.argv[1], "a") as log:
                for number in range(1, 35):
                    count = ray.get(learner.update.remote(workers.sample.remote(number)))
                    assert number != 15
                    print("logged", count)
                    print(count, file=log, flush=True)

        main()
    """,
    "urgent.py": "",
}


@pytest.mark.timeout(600)
def test_nothing_is_lost_or_repeated_though_a_fault_comes_before_and_after_each_reload(own_cluster, tmp_path):
    def suffer(fault):
        if fault == "parking":
            own_cluster.command("submit", "--cpus", 3, "--priority", 1, folder / "urgent.py")
        elif fault == "restart":
            own_cluster.down()
        else:
            own_cluster.kill(driver[:8] if fault == "shard" else own_cluster.node_of(fault))
        own_cluster.command("up")

    own_cluster.up(4, 1, "--retention-s", 2)
    folder, log = write_files(tmp_path / "project", BUGGY), tmp_path / "log"
    own_cluster.command(
        "submit", "--name=run", "--cpus=3", "--pause-on-error", "--working-dir", folder, "train.py", log
    )
    driver, script = own_cluster.job("run")["driver"], "SubmittedScript"
    faults = [("Learner", "shard"), ("shard", script), (script, "restart")]
    faults += [("restart", "Learner"), ("parking", "restart"), ("parking", "shard")]
    for count, (before, after) in enumerate(faults, 1):
        until(lambda: own_cluster.run("logs", "run").stdout.count("paused:") == count)  # noqa: B023
        until(lambda: "It waits for `upwell resume`" in own_cluster.run("explain", "run").stdout)
        suffer(before)
        later = 5 * count + 15 if count <= 3 else 0
        edit(folder / ("workers.py" if count % 3 else "train.py"), f"!= {5 * count}\n", f"!= {later}\n")
        own_cluster.command("resume", "run", "--reload")
        suffer(after)
    assert own_cluster.run("wait", "run").returncode == 0
    output, numbers = own_cluster.command("logs", "run"), list(map(str, range(1, 35)))
    assert re.findall(r"learnt (\d+)", output) == re.findall(r"logged (\d+)", output) == numbers
    assert log.read_text().split() == numbers and output.count("paused:") == len(faults)
    assert sum(it["value"] for it in own_cluster.listed("metrics")) == len(numbers)


SCRIPT = """
    import math, queue, ray
    from ray.util.queue import Queue
    LIMIT = 2

    @ray.remote
    def picky():
        raise KeyError("expected")

    @ray.remote
    def root(number):
        return number ** half

    @ray.remote(OPTIONS)
    class Server:
        KIND def answer(self, number):
            return 10 // number

    try:
        ray.get(picky.remote())
    except Exception:
        print("caught")
    try:
        Queue().get(block=False)
    except queue.Empty:
        print("empty")
    print(ray.get([root.remote(number) for number in (1, 4, 9)]))
    server = Server.remote()
    print(ray.get([server.answer.remote(number) for number in (5, 0, 0)]))
"""


@pytest.mark.parametrize(("options", "kind"), [("num_cpus=0", "async "), ("max_concurrency=3", "")])
def test_a_lone_script_is_mended_twice_and_what_it_catches_does_not_pause_it(shared_cluster, tmp_path, options, kind):
    source, name = SCRIPT.replace("OPTIONS", options).replace("KIND ", kind), f"twice-{options}"
    script = write_files(tmp_path, {"job.py": source}) / "job.py"
    shared_cluster.command("submit", "--name", name, "--pause-on-error", script)
    await_pause(shared_cluster, name)
    edit(script, "number ** half", "math.sqrt(number")
    assert "does not compile" in shared_cluster.run("resume", name, "--reload").stderr
    edit(script, "math.sqrt(number", "min(math.sqrt(number), LIMIT)")
    shared_cluster.command("resume", name, "--reload")
    until(lambda: "Server.answer raised ZeroDivisionError" in shared_cluster.command("explain", name))
    shared_cluster.command("resume", name)
    until(lambda: shared_cluster.command("logs", name).count("paused: Server.answer") == 2)
    edit(script, "10 // number", "10 // safe(number)")
    edit(script, "LIMIT = 2\n", "LIMIT = 2\n\ndef safe(number):\n    return number or 1\n")
    shared_cluster.command("resume", name, "--reload")
    assert shared_cluster.command("wait", name) == "caught\nempty\n[1.0, 2.0, 2]\n[2, 10, 10]\n"


def test_a_file_can_mend_an_actors_state_or_save_it_after_the_script_has_raised(shared_cluster, tmp_path):
    source = """
        import ray

        @ray.remote
        class Learner:
            def step(self):
                self.steps += 1
                return self.steps

        def steps():
            learner = Learner.remote()
            yield ray.get(learner.step.remote())
            yield undefined

        for step in steps():
            print(step)
    """
    files = {"job.py": source, "mend.py": "self.steps = 6", "save.py": "print('saved', ray.get(learner.step.remote()))"}
    write_files(tmp_path, files)
    shared_cluster.command("submit", "--name", "rescue", "--pause-on-error", tmp_path / "job.py")
    await_pause(shared_cluster, "rescue")
    shared_cluster.command("resume", "rescue", "--run", tmp_path / "mend.py")
    shared_cluster.command("resume", "rescue")
    until(lambda: "the script raised NameError" in shared_cluster.command("explain", "rescue"))
    assert "cannot be entered again" in shared_cluster.run("resume", "rescue", "--reload").stderr
    assert "No such file" in shared_cluster.run("resume", "rescue", "--run", tmp_path / "missing.py").stderr
    shared_cluster.command("resume", "rescue", "--run", tmp_path / "save.py")
    assert shared_cluster.job("rescue")["state"] == "paused"
    shared_cluster.command("resume", "rescue", "--raise")
    done = shared_cluster.run("wait", "rescue")
    assert (done.returncode, done.stdout) == (1, "7\nsaved 8\n")
    assert "nothing to resume" in shared_cluster.run("resume", "rescue").stderr


def test_a_timeout_does_not_run_out_while_the_job_is_paused(shared_cluster, tmp_path):
    source = """
        import time, ray

        @ray.remote
        def step():
            return undefined

        @ray.remote(num_cpus=0)
        def tell_time():
            time.sleep(7)
            print("late")

        _told = tell_time.remote()
        print(ray.get(step.remote(), timeout=5))
    """
    script = write_files(tmp_path, {"job.py": source}) / "job.py"
    shared_cluster.command("submit", "--name", "timed", "--pause-on-error", script)
    until(lambda: "late" in shared_cluster.command("logs", "timed"))
    edit(script, "undefined", "1")
    shared_cluster.command("resume", "timed", "--reload")
    done = shared_cluster.run("wait", "timed")
    assert (done.returncode, done.stdout) == (0, "1\n")
    assert "`upwell resume timed --reload`" in done.stderr and "left out" not in done.stderr


def test_a_step_that_is_paused_when_its_job_ends_gives_its_core_back(shared_cluster, tmp_path):
    source = """
        import os, sys, time, ray
        _unread = [ray.remote(lambda key: {}[key]).remote(key) for key in range(3)]
        while not os.path.exists(sys.argv[1]):
            time.sleep(0.05)
    """
    script = write_files(tmp_path, {"job.py": source}) / "job.py"
    shared_cluster.command("submit", "--name", "unread", "--pause-on-error", script, tmp_path / "gate")
    await_pause(shared_cluster, "unread")
    (tmp_path / "gate").touch()
    assert shared_cluster.run("wait", "unread").stderr.count("paused:") == 1
    driver = shared_cluster.job("unread")["driver"]
    until(lambda: all(it["driver"] != driver for it in shared_cluster.listed("tasks")))


def test_a_pause_ends_with_its_actor_but_not_with_its_ref(shared_cluster, tmp_path):
    source = """
        import os, sys, time, ray

        @ray.remote(num_cpus=0)
        class Learner:
            def update(self):
                return undefined

        def await_gate(name):
            while not os.path.exists(os.path.join(sys.argv[1], name)):
                time.sleep(0.2)
                print(name, ray.get(ray.put(0)))

        learner = Learner.remote()
        learner.update.remote()
        await_gate("kill")
        ray.kill(learner)
        await_gate("end")
    """
    script = write_files(tmp_path, {"job.py": source}) / "job.py"
    shared_cluster.command("submit", "--name", "killed", "--pause-on-error", script, tmp_path)
    await_pause(shared_cluster, "killed")
    until(lambda: shared_cluster.command("logs", "killed").partition("paused:")[2].count("kill 0") > 30)
    assert shared_cluster.job("killed")["state"] == "paused"
    (tmp_path / "kill").touch()
    until(lambda: shared_cluster.job("killed")["state"] == "running")
    (tmp_path / "end").touch()
    assert shared_cluster.run("wait", "killed").returncode == 0


def test_a_mended_call_has_savepoints_in_pickles_and_goes_on_from_one(own_cluster, tmp_path):
    source = """
        import os, sys, time, upwell

        @upwell.remote(checkpoint="pickle")
        class Learner:
            step = weight = 0

            def train(self, gate):
                while self.step < 10:
                    upwell.savepoint()
                    if self.step == 6 and not os.path.exists(gate):
                        time.sleep(0.1)
                        continue
                    assert self.step not in (3, 8)
                    self.step, self.weight = self.step + 1, self.weight + 1
                return self.weight

        print(upwell.get(Learner.remote().train.remote(sys.argv[1])))
    """
    own_cluster.up(3, 1)
    script, gate = write_files(tmp_path, {"job.py": source}) / "job.py", tmp_path / "gate"
    own_cluster.command("submit", "--name", "run", "--pause-on-error", script, gate)
    await_pause(own_cluster, "run")
    edit(script, "(3, 8)\n", "(8,)\n            self.weight += 9\n")
    own_cluster.command("resume", "run", "--reload")
    until(lambda: any(it["label"] == "Learner" and it["has_savepoint"] for it in own_cluster.listed("actors")))
    own_cluster.kill(own_cluster.node_of("Learner"))
    gate.touch()
    until(lambda: own_cluster.run("logs", "run").stdout.count("paused:") == 2)
    edit(script, "(8,)", "()")
    edit(script, "+= 9", "+= 99")
    own_cluster.command("resume", "run", "--reload")
    assert own_cluster.command("wait", "run") == "253\n"


def test_everyday_mends_need_no_force(shared_cluster, tmp_path):
    files = {
        "job.py": """
            import json, os, time
            import numpy as np, ray, lab

            class Policy(lab.Base):
                pass

            @ray.remote
            def rollout(step, policy=None):
                return lab.Report(step, (policy or Policy()).act(step))

            def summary(values):
                return {"mean": round(float(np.mean(values)), 1), "path": os.path.join("a", "b")}

            def main():
                began, rewards = time.time(), []
                for step in range(5):
                    report = ray.get(rollout.remote(step, *[Policy()] * (step % 2)))
                    rewards.append(report.reward)
                    if step == 4:
                        print(time.time() > began, json.dumps(rewards), np.array(rewards).max(), summary(rewards)["me"])

            if __name__ == "__main__":
                main()
        """,
        "lab.py": """
            class Report:
                def __init__(self, step, reward):
                    self.reward = reward

            class Base:
                def act(self, step):
                    assert step != 1
                    return step
        """,
    }
    write_files(tmp_path, files)
    shared_cluster.command("submit", "--name", "everyday", "--pause-on-error", tmp_path / "job.py")
    await_pause(shared_cluster, "everyday")
    edit(tmp_path / "job.py", "    pass", "    def act(self, step):\n        return 10 * super().act(step * 2)")
    edit(tmp_path / "job.py", "lab.Report(", "lab.Longer(")
    edit(tmp_path / "lab.py", "class Base", "class Longer(Report):\n    pass\n\nclass Base")
    shared_cluster.command("resume", "everyday", "--reload")
    until(lambda: "the script raised KeyError" in shared_cluster.command("explain", "everyday"))
    edit(tmp_path / "job.py", '"me"', '"mean"')
    shared_cluster.command("resume", "everyday", "--reload")
    assert shared_cluster.command("wait", "everyday") == "True [0, 20, 40, 60, 80] 80 40.0\n"


def test_a_paused_job_can_be_stopped_and_one_that_did_not_ask_never_pauses(shared_cluster, tmp_path):
    script = write_files(tmp_path, {"job.py": "import ray\nray.get(ray.remote(lambda: 1 / 0).remote())"}) / "job.py"
    assert shared_cluster.run("submit", "--wait", script).returncode == 1
    shared_cluster.command("submit", "--name", "doomed", "--pause-on-error", script)
    await_pause(shared_cluster, "doomed")
    shared_cluster.command("stop", "doomed")
    row = shared_cluster.job("doomed")
    assert row["state"] == "stopped" and all(it["driver"] != row["driver"] for it in shared_cluster.listed("tasks"))


@pytest.mark.parametrize(
    ("guard", "body", "clause", "expected"),
    [
        ("KeyError", "ray.get(actor.step.remote())", "pass", [({"KeyError"}, {"step"})]),
        (
            "(Full, queue.Empty)",
            "ray.get([f.options(num_cpus=1).remote() for _ in x])",
            "pass",
            [({"Full", "Empty"}, {"f"})],
        ),
        ("RayTaskError", "ray.get(ref)", "pass", [(None, None)]),
        ("RETRIABLE", "await f.remote()", "pass", [(None, {"f"})]),
        ("KeyError", "outer()", "pass", [({"KeyError"}, None)]),
        ("KeyError", "table.get(key)", "pass", []),
        ("KeyError", "env.step()", "pass", []),
        ("KeyError", "self.step()", "pass", [({"KeyError"}, None)]),
        ("Exception", "outer()", "log(); raise", []),
        ("Exception", "outer()", "sys.exit(1)", []),
    ],
)
def test_what_a_jobs_code_catches_is_read_from_its_source(guard, body, clause, expected):
    source = "@ray.remote\nclass Learner:\n def step(self): ray.get(x)\n"
    source += f"def inner(): ray.get(x)\ndef outer(): inner()\ntry: {body}\nexcept {guard}: {clause}"
    assert list(handlers_in({"job.py": source.encode()}).values()) == expected
