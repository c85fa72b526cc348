"""A job as a project with a name: what `upwell submit` sends, and how the job is found, listed and ended."""

import getpass
import json
import os
import shutil
import subprocess
import time

import pytest

import upwell
from support import echo, until, write_files

PROJECT = {
    "lab/__init__.py": "",
    "lab/settings.yaml": "lr: 0.1",
    "lab/model.py": """
        import os, pathlib, ray

        @ray.remote
        class Model:
            steps = 0

            def step(self):
                self.steps += 1
                return self.steps, os.environ["COLOUR"], pathlib.Path("lab/settings.yaml").read_text()
    """,
    "lab/train.py": """
        import os, pathlib, sys, time, ray
        from .model import Model

        model = Model.remote()
        print(__name__, __spec__.name, sys.argv[2:], os.environ["SHAPE"], ray.get(model.step.remote()))
        while not os.path.exists(sys.argv[1]):
            time.sleep(0.01)
        settings = pathlib.Path(__file__).with_name("settings.yaml").read_text()
        print(settings, os.path.exists("results"), ray.get(model.step.remote()))
        sys.exit(3)
    """,
    "results/old.txt": "",
}


def test_a_project_runs_without_its_folder_and_is_known_by_name_after_deaths_and_a_restart(own_cluster, tmp_path):
    own_cluster.up(4, 1)
    folder, gate = write_files(tmp_path / "project", PROJECT), tmp_path / "gate"
    flags = "--name", "ppo-3", "--working-dir", ".", "--exclude", "results", "--env", "COLOUR=a=b", "--env", "SHAPE"
    words = "-m", "lab.train", gate, "lr=3e-4", "--name", "x y"
    began_s = time.time()
    job = own_cluster.run("submit", *flags, *words, cwd=folder, env=os.environ | {"SHAPE": "round"}).stdout.strip()
    shutil.rmtree(folder)
    until(lambda: "round" in own_cluster.command("logs", "ppo-3"))
    assert "has been running" in own_cluster.command("explain", "ppo-3")
    for node in {job[:8], own_cluster.node_of("SubmittedScript")}:
        own_cluster.kill(node)
        own_cluster.command("up")
    gate.touch()
    expected = (
        "__main__ lab.train ['lr=3e-4', '--name', 'x y'] round (1, 'a=b', 'lr: 0.1')\n"
        "lr: 0.1 False (2, 'a=b', 'lr: 0.1')\n"
    )
    done = own_cluster.run("wait", "ppo-3")
    assert (done.returncode, done.stdout) == (3, expected), done.stderr
    own_cluster.down()
    own_cluster.command("up")
    assert own_cluster.run("stop", "ppo-3").returncode == 1
    [row] = until(lambda: own_cluster.listed("jobs"))
    facts = [row[key] for key in ("id", "name", "owner", "state", "exit_status", "command")]
    assert facts == [job, "ppo-3", getpass.getuser(), "failed", 3, f"-m lab.train {gate} lr=3e-4 --name 'x y'"]
    assert began_s - 1 < row["started_s"] < row["ended_s"] < time.time()
    for name in "ppo-3", job, row["driver"]:
        done = own_cluster.run("wait", name)
        assert (done.returncode, done.stdout) == (3, expected)
        assert "with status 3" in own_cluster.command("explain", name)
    assert "failed (3)" in own_cluster.command("list", "jobs")


def test_a_script_in_a_subfolder_and_a_package_find_what_lies_beside_them(shared_cluster, tmp_path):
    script = """
        import os, sys, helper, upwell
        print(sys.argv[0], helper.read(), upwell.get(upwell.remote(helper.read).remote()), os.path.exists(__file__))
    """
    helper = "import pathlib\ndef read(): return pathlib.Path(__file__).with_name('data').read_text()"
    files = {"tools/run.py": script, "tools/helper.py": helper, "tools/data": "sent", "tools/__main__.py": "print(1)"}
    folder = write_files(tmp_path / "project", files)
    assert shared_cluster.run("submit", "--wait", "-m", "tools", cwd=folder).stdout == "1\n"
    job = shared_cluster.command("submit", "--working-dir", folder, "tools/run.py").strip()
    shutil.rmtree(folder)
    assert shared_cluster.command("wait", job) == "tools/run.py sent sent True\n"


def test_a_module_is_sent_without_a_working_dir_and_is_not_imported_here(shared_cluster, tmp_path):
    files = {"kit/__init__.py": "import os\nWORD = os.environ['WORD']", "kit/say.py": "from . import WORD\nprint(WORD)"}
    folder = write_files(tmp_path / "project", files)
    job = shared_cluster.run("submit", "--env", "WORD=there", "-m", "kit.say", cwd=folder).stdout.strip()
    shutil.rmtree(folder)
    assert shared_cluster.command("wait", job) == "there\n"


BAD_INPUT = {
    "--working-dir nowhere job.py": "nowhere, which does not exist",
    "--working-dir job.py job.py": "which is not a folder",
    "--working-dir . job.py": "among it data (600 MiB)",
    "missing.py": "there is no script at",
    "python job.py": "without `python`",
    "data": "is a folder. Send that by --working-dir",
    "broken.py": "broken.py does not compile",
    "-m job.missing": "there is no module job.missing",
    "-m job.py": "Leave out the .py",
    "-m data": "no __main__.py",
    "--env UNSET_HERE job.py": "no such variable",
    "--env =1 job.py": "expected NAME=VALUE",
    "--linger-s=-1 job.py": "expected 0 or more",
    "--exclude data job.py": "--working-dir",
}


def test_bad_input_is_refused_and_changes_nothing(own_cluster, tmp_path):
    own_cluster.up(1, 1)
    folder = write_files(tmp_path / "project", {"job.py": "print('ran')", "broken.py": "def (", "data/frames": ""})
    os.truncate(folder / "data/frames", 600 << 20)
    for words, complaint in BAD_INPUT.items():
        done = own_cluster.run("submit", "--name", "first", *words.split(), cwd=folder)
        assert done.returncode and complaint in done.stderr and "Traceback" not in done.stderr, done.stderr
    for name in "", "-x", "a b", "0" * 24, "a" * 101:
        assert "invalid value" in own_cluster.run("submit", f"--name={name}", "job.py", cwd=folder).stderr
    for verb in "wait", "logs", "stop", "explain", "delete":
        done = own_cluster.run(verb, "first")
        assert done.returncode == 1 and "upwell list jobs" in done.stderr
    assert own_cluster.listed("jobs") == []
    flags = "--wait", "--name", "first", "--working-dir", ".", "--exclude", "data/"
    assert own_cluster.run("submit", *flags, "job.py", cwd=folder).stdout == "ran\n"


def test_a_name_is_one_jobs_until_that_is_deleted(own_cluster, tmp_path):
    own_cluster.up(3, 1)
    script = write_files(tmp_path, {"job.py": "import time\nprint('begun')\ntime.sleep(600)"}) / "job.py"
    command = own_cluster.command_line("submit", "--name", "one", script)
    rivals = [subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) for _ in range(4)]
    said = [rival.communicate()[1] for rival in rivals]
    assert sorted("the name one is taken" in text for text in said) == [False, True, True, True], said
    assert [(row["name"], row["state"]) for row in own_cluster.listed("jobs")] == [("one", "running")]
    assert "upwell stop one" in own_cluster.run("delete", "one").stderr
    until(lambda: own_cluster.command("logs", "one"))
    own_cluster.command("stop", "one")
    assert [(row["name"], row["state"]) for row in own_cluster.listed("jobs")] == [("one", "stopped")]
    assert "upwell delete one" in own_cluster.run("submit", "--name", "one", script).stderr
    own_cluster.command("delete", "one")
    assert own_cluster.listed("jobs") == []
    script.write_text("print('second')")
    assert own_cluster.command("submit", "--wait", "--name", "one", script) == "second\n"


def test_a_job_is_known_after_its_result_has_expired(own_cluster, tmp_path):
    own_cluster.up(3, 1, "--retention-s", 1)
    script = write_files(tmp_path, {"job.py": "print('so far', end='')\nraise ValueError('no reward')"}) / "job.py"
    job = own_cluster.run("submit", "--wait", script).stderr.split()[0]
    until(lambda: "Nothing holds it" in own_cluster.run("stack", job).stderr)
    for name in job, "job.py":
        done = own_cluster.run("wait", name)
        assert (done.returncode, done.stdout) == (1, "so far") and "ValueError: no reward" in done.stderr


BUSY = """
    import os, sys, time, ray

    @ray.remote(num_cpus=1)
    class Simulator:
        def run(self, gate):
            while not os.path.exists(gate):
                ray.get(ray.remote(num_cpus=0)(time.sleep).remote(0.05))
            print("finished")

        def spawn(self, gate):
            Simulator.remote().run.remote(gate)

    @ray.remote(num_cpus=0)
    class Service:
        pass

    Service.options(name="service", namespace="team", lifetime="detached").remote()
    first, second = Simulator.remote(), Simulator.remote()
    ray.get(first.spawn.remote(sys.argv[1]))
    first.run.remote(sys.argv[1]), second.run.remote(sys.argv[1])
"""


@pytest.mark.parametrize("fault", ["none", "the job's node dies", "restart"])
def test_a_job_that_ends_gives_its_cores_back_however_busy_its_actors_are(own_cluster, tmp_path, fault):
    own_cluster.up(3, 1)
    script = write_files(tmp_path, {"job.py": BUSY}) / "job.py"
    job = own_cluster.run("submit", "--wait", "--linger-s", 10, script, tmp_path / "gate").stderr.split()[0]
    if fault != "none":
        own_cluster.down() if fault == "restart" else own_cluster.kill(job[:8])
        own_cluster.command("up")
    with upwell.init(own_cluster.address, namespace="team"):
        assert upwell.get(echo.remote(1), timeout=60) == 1
        until(lambda: [row["label"] for row in own_cluster.listed("actors")] == ["Service"])
        upwell.get(upwell.get_actor("service").__ray_ready__.remote())
    until(lambda: "The actor Simulator was still busy" in own_cluster.command("logs", job))


@pytest.mark.parametrize("fault", ["none", "the job's node dies", "restart"])
def test_an_ended_jobs_busy_actors_give_way_to_other_work_and_then_finish(own_cluster, tmp_path, fault):
    own_cluster.up(3, 1)
    script, gate = write_files(tmp_path, {"job.py": BUSY}) / "job.py", tmp_path / "gate"
    job = own_cluster.run("submit", "--wait", script, gate).stderr.split()[0]
    if fault != "none":
        own_cluster.down() if fault == "restart" else own_cluster.kill(job[:8])
        own_cluster.command("up")
    with upwell.init(own_cluster.address):
        assert upwell.get(echo.remote(1), timeout=60) == 1
    gate.touch()
    until(lambda: own_cluster.command("logs", job).count("finished") == 3)
    until(lambda: [row["label"] for row in own_cluster.listed("actors")] == ["Service"])


def test_a_job_may_let_its_actors_linger(own_cluster, tmp_path):
    own_cluster.up(3, 2)
    script, gate = write_files(tmp_path, {"job.py": BUSY.replace('name="service", ', "")}) / "job.py", tmp_path / "gate"
    for name, linger_s in ("patient", "inf"), ("hasty", 0):
        own_cluster.command("submit", "--wait", "--name", name, "--linger-s", linger_s, script, gate)
    until(lambda: "still busy" in own_cluster.command("logs", "hasty"))
    gate.touch()
    until(lambda: own_cluster.command("logs", "patient").count("finished") == 3)


def test_every_id_that_a_listing_prints_is_understood(on_cluster, tmp_path):
    source = """
        import time, upwell

        @upwell.remote
        class Sleeper:
            def sleep(self):
                print("asleep")
                time.sleep(600)

        upwell.get(Sleeper.remote().sleep.remote())
    """
    on_cluster.command("submit", "--name", "sleepy", write_files(tmp_path, {"job.py": source}) / "job.py")
    until(lambda: "asleep" in on_cluster.command("logs", "sleepy"))
    [actor] = (row["id"] for row in on_cluster.listed("actors") if row["label"] == "Sleeper")
    assert "asleep" in on_cluster.command("logs", actor)
    chain = json.loads(on_cluster.command("explain", "sleepy", "--json"))["chain"]
    assert [link["state"] for link in chain] == ["running", "blocked", "running"]
    upwell.get(echo.remote(1))
    own = upwell._core.process.attached().session.caller_id
    assert own in [row["id"] for row in on_cluster.listed("jobs")]
    assert "No node has unfinished work" in on_cluster.command("explain", own)
    assert "was not submitted" in on_cluster.run("wait", own).stderr
    on_cluster.command("stop", on_cluster.job("sleepy")["driver"])
    assert on_cluster.job("sleepy")["state"] == "stopped"
