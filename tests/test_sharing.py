"""Jobs that claim a part of a cluster: they queue, and a more urgent one has others parked."""

import pytest

from support import until, write_files

TRAINING = """
    import os, random, sys, time, ray
    from ray.util.placement_group import placement_group

    name, count, kind = sys.argv[1], int(sys.argv[2]), sys.argv[3]

    @ray.remote(num_cpus=1)
    class Simulator:
        def __init__(self):
            self.draws = []

        def step(self):
            self.draws.append(random.random())
            return len(self.draws), sum(self.draws), self.draws[-1]

        def loop(self, path):
            for number in range(10**9):
                with open(path, "a") as file:
                    print(number, file=file)
                time.sleep(0.05)

    group = placement_group([{"CPU": 1}] * count) if kind == "group" else "default"
    simulators = [Simulator.options(placement_group=group).remote() for _ in range(count)]
    looping = simulators.pop().loop.remote(f"{name}-loop") if kind == "loop" else None
    totals, step = [0.0] * len(simulators), 0
    while not os.path.exists(f"{name}-gate"):
        step += 1
        for index, (steps, total, draw) in enumerate(ray.get([it.step.remote() for it in simulators])):
            totals[index] += draw
            assert (steps, round(total, 9)) == (step, round(totals[index], 9))
        print("step", step)
        time.sleep(0.05)
"""


class Lab:
    def __init__(self, cluster, folder):
        self.cluster, self.folder = cluster, write_files(folder, {"train.py": TRAINING})

    def submit(self, name, count, *flags, kind="plain"):
        """Returns what it was told."""
        words = "--name", name, "--linger-s", 0, *flags, "train.py", self.folder / name, count, kind
        done = self.cluster.run("submit", *words, cwd=self.folder)
        assert done.returncode == 0, done.stderr
        return done.stderr.strip()

    def steps(self, name):
        lines = self.cluster.run("logs", name).stdout.splitlines()
        return [int(line.split()[1]) for line in lines if line.startswith("step ")]

    def await_progress(self, name):
        before = len(self.steps(name))
        until(lambda: len(self.steps(name)) > before + 3)

    def states(self):
        return {row["name"]: row["state"] for row in self.cluster.listed("jobs")}

    def finish(self, name):
        (self.folder / f"{name}-gate").touch()
        done = self.cluster.run("wait", name)
        assert done.returncode == 0, done.stderr
        assert (steps := self.steps(name)) == list(range(1, len(steps) + 1))


@pytest.fixture
def lab(own_cluster, tmp_path):
    own_cluster.up(3, 1)
    return Lab(own_cluster, tmp_path)


def test_jobs_start_in_order_of_priority_as_they_fit_through_a_death_and_a_restart(lab):
    assert lab.submit("first", 2, "--cpus", 2) == ""
    lab.await_progress("first")
    assert lab.submit("huge", 9, "--cpus", 9, "--gpus", 1).startswith("upwell: queued until the cluster has {CPU: 9")
    assert lab.submit("late", 3, "--cpus", 3, "--priority", -1) == "upwell: queued behind first"
    assert lab.submit("second", 3, "--cpus", 3) == "upwell: queued behind first"
    assert lab.submit("dropped", 1, "--cpus", 1) == "upwell: queued behind second"
    scripts = [row["state"] for row in lab.cluster.listed("actors") if row["label"] == "SubmittedScript"]
    assert sorted(scripts) == ["running", *["waiting"] * 4]
    lab.cluster.kill(lab.cluster.job("second")["driver"][:8])
    lab.cluster.command("up")
    lab.cluster.down()
    lab.cluster.command("up")
    until(lambda: "with priority -1, and is queued behind second" in lab.cluster.run("explain", "late").stdout)
    lab.cluster.command("stop", "dropped")
    lab.finish("first")
    lab.await_progress("second")
    expected = {"first": "ended", "second": "running", "dropped": "stopped", "late": "queued", "huge": "queued"}
    assert lab.states() == expected
    lab.finish("second")
    lab.await_progress("late")
    lab.finish("late")


@pytest.mark.parametrize("kind", ["plain", "loop", "group"])
def test_an_urgent_job_has_another_parked_which_loses_nothing_though_a_node_dies(lab, kind):
    lab.submit("patient", 3, "--cpus", 3, kind=kind)
    lab.await_progress("patient")
    assert lab.submit("urgent", 3, "--cpus", 3, "--priority", 10) == "upwell: queued until patient is parked"
    lab.await_progress("urgent")
    assert lab.states() == {"patient": "parked", "urgent": "running"}
    assert "is parked behind urgent" in lab.cluster.command("explain", "patient")
    lab.cluster.kill(lab.cluster.job("patient")["driver"][:8])
    lab.cluster.command("up")
    lab.await_progress("urgent")
    before = lab.steps("patient")
    lab.await_progress("urgent")
    assert lab.steps("patient") == before
    lab.finish("urgent")
    lab.await_progress("patient")
    if kind == "loop":
        written = (path := lab.folder / "patient-loop").read_text()
        until(lambda: len(path.read_text()) > len(written))
        assert (numbers := path.read_text().split()) == list(map(str, range(len(numbers))))
    lab.finish("patient")
    said = lab.cluster.run("logs", "patient")
    assert all(it in said.stdout + said.stderr for it in ("is being parked", "goes on"))


def test_a_job_may_be_parked_again_and_again_and_stopped_meanwhile(lab):
    lab.submit("patient", 2, "--cpus", 2)
    for number in range(4):
        lab.await_progress("patient")
        lab.submit(name := f"urgent-{number}", 2, "--cpus", 2, "--priority", 1)
        lab.await_progress(name)
        if number < 3:
            lab.finish(name)
    lab.cluster.command("stop", "patient")
    assert lab.states()["patient"] == "stopped"
    assert (steps := lab.steps("patient")) == list(range(1, len(steps) + 1))
    lab.finish(name)
    assert lab.submit("next", 3, "--cpus", 3) == ""
    lab.await_progress("next")


def test_a_job_without_a_claim_is_waited_for_and_is_named_as_the_holder(lab):
    lab.submit("plain", 2)
    lab.await_progress("plain")
    assert lab.submit("polite", 2, "--cpus", 2, "--priority", 5) == "upwell: queued behind plain"
    lab.submit("pushy", 2)
    said = "In use: {CPU: 2} by plain and {CPU: 1} by its own program."
    until(lambda: said in lab.cluster.command("explain", "pushy"))
    lab.cluster.command("stop", "pushy")
    lab.finish("plain")
    lab.await_progress("polite")


GREEDY = """
    import os, sys, time, ray

    name, kind = sys.argv[1:]

    @ray.remote(num_cpus=1)
    class Simulator:
        steps = 0

        def step(self):
            self.steps += 1
            return self.steps

    def run_until(gate):
        global step
        while not os.path.exists(f"{name}-{gate}"):
            assert ray.get(simulator.step.remote()) == (step := step + 1)
            print("step", step)
            time.sleep(0.05)

    simulator, step = Simulator.remote(), 0
    if name.endswith("younger"):
        ray.get((idle := Simulator.remote()).step.remote())
    run_until("more")
    if kind == "task":
        ray.get(ray.remote(lambda: None).remote())
    elif kind == "actor":
        ray.get((second := Simulator.remote()).step.remote())
    else:
        ray.get(ray.util.placement_group([{"CPU": 1}]).ready())
    print("served")
    run_until("gate")
"""


@pytest.mark.parametrize(("elder", "younger"), [("task", "actor"), ("group", "task"), ("actor", "group")])
def test_of_two_jobs_that_hold_each_other_up_the_younger_yields_and_loses_nothing(lab, elder, younger):
    write_files(lab.folder, {"greedy.py": GREEDY})
    for name, kind in ("elder", elder), ("younger", younger):
        lab.cluster.command("submit", "--name", name, lab.folder / "greedy.py", lab.folder / name, kind)
        lab.await_progress(name)
    write_files(lab.folder, {"elder-more": "", "younger-more": ""})
    until(lambda: "served" in lab.cluster.command("logs", "elder"))
    assert "is parked behind elder, since each held" in lab.cluster.command("explain", "younger")
    lab.cluster.kill(lab.cluster.job("younger")["driver"][:8])
    lab.cluster.command("up")
    lab.await_progress("elder")
    assert lab.states()["younger"] == "parked"
    lab.finish("elder")
    until(lambda: "served" in lab.cluster.command("logs", "younger"))
    lab.await_progress("younger")
    lab.finish("younger")


def test_no_timeout_of_a_parked_job_runs_out(lab):
    source = """
        import os, sys, time, ray

        @ray.remote(num_cpus=1)
        class Simulator:
            def step(self):
                pass

        @ray.remote(num_cpus=0)
        def drive(simulator, gate):
            while not os.path.exists(gate):
                ray.get(simulator.step.remote(), timeout=15)
                print("driven")
                time.sleep(0.05)

        ray.get((simulator := Simulator.remote()).step.remote())
        ray.get(drive.remote(simulator, sys.argv[1]))
    """
    script = write_files(lab.folder, {"timed.py": source}) / "timed.py"
    lab.cluster.command("submit", "--name", "timed", "--cpus", 3, script, lab.folder / "timed-gate")
    until(lambda: "driven" in lab.cluster.command("logs", "timed"))
    lab.submit("urgent", 3, "--cpus", 3, "--priority", 1)
    until(lambda: len(lab.steps("urgent")) > 16 / 0.05)
    lab.finish("urgent")
    lab.finish("timed")


def test_nor_does_a_short_one_of_a_get_or_a_wait_in_any_thread_though_a_node_dies(lab):
    source = """
        import os, sys, time, ray
        from concurrent.futures import ThreadPoolExecutor

        @ray.remote(num_cpus=1)
        class Simulator:
            def step(self):
                return 1

        def get(simulator):
            return ray.get(simulator.step.remote(), timeout=0.2)

        def wait(simulator):
            return len(ray.wait([simulator.step.remote()], timeout=0.2)[0])

        def get_in_a_thread(simulator):
            return ThreadPoolExecutor().submit(get, simulator).result()

        gate, node = sys.argv[1:]

        @ray.remote(num_cpus=0, max_retries=0, label_selector={"ray.io/node-id": node})
        def drive(simulator, read):
            print("ready")
            while not os.path.exists(gate):
                time.sleep(0.05)
            print("reading")
            return read(simulator)

        ray.get((simulator := Simulator.remote()).step.remote())
        print(ray.get([drive.remote(simulator, it) for it in (get, wait, get_in_a_thread)]))
    """
    spared, doomed, _ = (node["id"] for node in lab.cluster.nodes())
    script = write_files(lab.folder, {"timed.py": source}) / "timed.py"
    lab.cluster.command("submit", "--name", "timed", "--cpus", 3, script, lab.folder / "timed-go", spared)
    until(lambda: lab.cluster.command("logs", "timed").count("ready") == 3)
    lab.submit("urgent", 3, "--cpus", 3, "--priority", 1)
    lab.await_progress("urgent")
    (lab.folder / "timed-go").touch()
    until(lambda: lab.cluster.command("logs", "timed").count("reading") == 3)
    lab.cluster.kill(doomed)
    lab.cluster.command("up")
    until(lambda: len(lab.steps("urgent")) > 3 / 0.05)
    lab.finish("urgent")
    assert lab.cluster.command("wait", "timed") == "[1, 1, 1]\n"


HOLDING = """
    import os, subprocess, sys, time, ray
    from ray.util.placement_group import placement_group

    name, kind, count = sys.argv[1], sys.argv[2], int(sys.argv[3])

    def simulate(index):
        number = 0
        while not os.path.exists(f"{name}-gate"):
            with open(f"{name}-{index}", "a") as file:
                print(number, file=file)
            number += 1
            subprocess.run(["sleep", "0.2"], check=True)  # A replay would sit through `time.sleep` again.
        return number

    @ray.remote(num_cpus=1, recovery="restart")
    class Simulator:
        def run(self, index):
            return simulate(index)

    actors = [Simulator.remote() for _ in range(count * (kind == "no history"))]
    group = placement_group([{"CPU": 1}] * count) if kind == "group" else "default"
    task = ray.remote(max_retries=0 if kind == "no retries" else 1, placement_group=group)(simulate)
    runs = [(actors[index].run if actors else task).remote(index) for index in range(count)]
    while not os.path.exists(f"{name}-more"):
        time.sleep(0.05)
    ray.get(ray.remote(num_cpus=int(kind != "group"))(lambda: None).remote())
    print("served")
    for index, steps in enumerate(ray.get(runs)):
        assert open(f"{name}-{index}").read().split() == list(map(str, range(steps)))
"""


def submit_holder(lab, name, kind, count, *flags):
    script = write_files(lab.folder, {"holding.py": HOLDING}) / "holding.py"
    lab.cluster.command("submit", "--name", name, *flags, script, lab.folder / name, kind, count)
    until(lambda: all((lab.folder / f"{name}-{index}").exists() for index in range(count)))


@pytest.mark.parametrize("kind", ["tasks", "group"])
def test_endless_tasks_are_parked_for_an_urgent_job_and_lose_nothing_though_a_node_dies(lab, kind):
    submit_holder(lab, "patient", kind, 3, "--cpus", 3)
    lab.submit("urgent", 3, "--cpus", 3, "--priority", 1)
    lab.await_progress("urgent")
    assert [row["state"] for row in lab.cluster.listed("tasks") if row["label"] == "simulate"] == ["suspended"] * 3
    lab.cluster.kill(lab.cluster.job("patient")["driver"][:8])
    lab.cluster.command("up")
    lab.await_progress("urgent")
    written = (path := lab.folder / "patient-0").read_text()
    lab.finish("urgent")
    until(lambda: len(path.read_text()) > len(written))
    (lab.folder / "patient-more").touch()
    lab.finish("patient")


@pytest.mark.timeout(240)
@pytest.mark.parametrize("kind", ["tasks", "no retries", "no history"])
def test_two_jobs_are_parted_though_they_hold_their_cores_by_endless_tasks_or_keep_no_history(lab, kind):
    for name, count in ("elder", 1), ("younger", 2):  # A task lends its core for a moment at each savepoint.
        submit_holder(lab, name, kind, count, "--env", "UPWELL_SNAPSHOT_INTERVAL_S=1000")
    write_files(lab.folder, {"elder-more": "", "younger-more": ""})
    until(lambda: lab.states()["younger"] == "parked")
    until(lambda: "served" in lab.cluster.command("logs", "elder"))
    assert "is parked behind elder, since each held" in lab.cluster.command("explain", "younger")
    if kind == "tasks":
        lab.cluster.kill(lab.cluster.job("younger")["driver"][:8])
        lab.cluster.command("up")
    lab.finish("elder")
    until(lambda: "served" in lab.cluster.command("logs", "younger"))
    lab.finish("younger")
    assert lab.submit("next", 3, "--cpus", 3) == ""
    lab.await_progress("next")


@pytest.mark.parametrize("flags", ["--cpus=-1", "--cpus=nan", "--gpus=all", "--priority=1", "--cpus=1 --priority=high"])
def test_a_bad_claim_is_refused(shared_cluster, flags):
    done = shared_cluster.run("submit", *flags.split(), "train.py")
    assert done.returncode == 2 and flags.split()[-1].partition("=")[0] in done.stderr
