"""A program runs on the source of its own modules as it first had them, whatever becomes of their files."""

import importlib
import os
import shutil
import signal
import subprocess
import sys
import textwrap
import time
from pathlib import Path

import pytest

import upwell
from support import PATIENCE_S, on_node, until

PRELUDE = """
import importlib, os, pathlib, signal, subprocess, sys
import ray

HERE = pathlib.Path(__file__).parent


def edit():
    # By another process, since what a step writes itself is data.
    editing = ["-type", "f", "-exec", "sed", "-i", "s/BONUS = 1/BONUS = 100/", "{}", ";"]
    action = ["-delete"] if CHANGE == "removed" else editing
    subprocess.run(["find", HERE.parent, "-mindepth", "2", "-not", "-path", "*/site-packages/*", *action])
"""

# How a worker comes by the module, and the files that it needs. `lib` is beside the script, and `elsewhere` is not.
WAYS = {
    "module": ("import reward as found", {"lib/reward.py": "BONUS = 1"}),
    "package": (
        "from game.rules import found",
        {
            "lib/game/__init__.py": "",
            "lib/game/rules.py": "from . import deep as found",
            "lib/game/deep.py": "BONUS = 1",
        },
    ),
    "namespace": ("import space.inner.reward as found", {"lib/space/inner/reward.py": "BONUS = 1"}),
    "worked-out name": ("found = importlib.import_module('drawer'[::-1])", {"lib/reward.py": "BONUS = 1"}),
    "worker's own path": (
        "sys.path.append(str(HERE.parent / 'elsewhere')); import space.reward as found",
        {"elsewhere/space/reward.py": "BONUS = 1"},
    ),
}

PROGRAM = """
def bonus():
    {way}
    return found.BONUS


class Simulator:
    total = 0

    def step(self):
        self.total += bonus()
        return self.total, os.getpid()


simulators = [ray.remote(checkpoint=kind)(Simulator).remote() for kind in ("auto", "pickle", "pickle_every_call")]
pids = [ray.get(simulator.step.remote())[1] for simulator in simulators for _ in range(3)]
edit()
for pid in set(pids):
    os.kill(pid, signal.SIGKILL)
print([ray.get(simulator.step.remote())[0] for simulator in simulators])
newcomer = ray.remote(Simulator).remote()
print(ray.get(newcomer.step.remote())[0], ray.get(ray.remote(max_calls=1)(bonus).remote()), bonus())
"""


def write(folder, files):
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(textwrap.dedent(text))


def launch(cluster, verb, script, **variables):
    command = [os.path.join(os.path.dirname(sys.executable), "upwell"), *verb, script]
    environment = os.environ | {"UPWELL_ADDRESS": cluster.address} | variables
    done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 0, done.stderr
    return done


@pytest.mark.parametrize("verb", [["run"], ["submit", "--wait"]], ids=["run", "submit"])
@pytest.mark.parametrize("change", ["edited", "removed"])
@pytest.mark.parametrize("way", WAYS)
def test_a_change_to_a_module_reaches_no_part_of_a_running_program(shared_cluster, tmp_path, way, change, verb):
    statement, files = WAYS[way]
    write(tmp_path, files | {"lib/job.py": f"CHANGE = {change!r}" + PRELUDE + PROGRAM.format(way=statement)})
    assert launch(shared_cluster, verb, tmp_path / "lib/job.py").stdout == "[4, 4, 4]\n1 1 1\n"


@pytest.mark.parametrize("change", ["edited", "removed"])
def test_so_it_is_with_a_project_that_is_installed_for_editing(shared_cluster, tmp_path, change):
    finder = f"""
        import importlib.util, os, sys

        MAPPING = {{"project": {str(tmp_path / "elsewhere/src")!r}}}

        class Finder:
            @classmethod
            def find_spec(cls, name, path=None, target=None):
                if name in MAPPING and os.path.exists(file := MAPPING[name] + "/__init__.py"):
                    return importlib.util.spec_from_file_location(name, file)

        sys.meta_path.append(Finder)
    """
    program = PROGRAM.format(way="import project.reward as found")
    files = {
        "site-packages/__editable___project_finder.py": finder,
        "elsewhere/src/__init__.py": "",
        "elsewhere/src/reward.py": "BONUS = 1",
        "lib/job.py": f"import __editable___project_finder\nCHANGE = {change!r}" + PRELUDE + program,
    }
    write(tmp_path, files)
    done = launch(shared_cluster, ["run"], tmp_path / "lib/job.py", PYTHONPATH=str(tmp_path / "site-packages"))
    assert done.stdout == "[4, 4, 4]\n1 1 1\n"


def test_workers_get_what_the_driver_imported_though_it_changed_before_any_submission(shared_cluster, tmp_path):
    job = """
        import early, inspect, pathlib, ray, late

        for module in early, late:
            pathlib.Path(module.__file__).write_text("def bonus():\\n    return 100\\n")
        print(ray.get([ray.remote(module.bonus).remote() for module in (early, late)]))
        print(ray.get(ray.remote(lambda: inspect.getsource(late.bonus)).remote()), end="")
    """
    source = "def bonus():\n    return 1\n"
    write(tmp_path, {"job.py": job, "early.py": source, "late.py": source})
    assert launch(shared_cluster, ["run"], tmp_path / "job.py").stdout == "[1, 1]\n" + source


@pytest.mark.parametrize("size_bytes", [200_000, 3_000_000])
def test_a_large_project_is_kept_too(shared_cluster, tmp_path, size_bytes):
    job = """
        import os, ray, table

        os.remove(table.__file__)
        print(ray.get(ray.remote(lambda: ray.get(ray.remote(max_calls=1)(table.size).remote())).remote()))
    """
    write(tmp_path, {"job.py": job, "table.py": f"def size(): return len({os.urandom(size_bytes).hex()!r}) // 2"})
    assert launch(shared_cluster, ["run"], tmp_path / "job.py").stdout == f"{size_bytes}\n"


def test_a_librarys_own_loader_is_still_used(shared_cluster, tmp_path):
    job = """
        import importlib.machinery as machinery, ray, sys

        class Checking(machinery.SourceFileLoader):
            pass

        loaders = (Checking, [".py"]), (machinery.ExtensionFileLoader, machinery.EXTENSION_SUFFIXES)
        sys.path_hooks.insert(0, machinery.FileFinder.path_hook(*loaders))
        sys.path_importer_cache.clear()
        ray.get(ray.remote(lambda: __import__("reward").BONUS).remote())
        import reward
        print(type(reward.__loader__).__name__)
    """
    write(tmp_path, {"job.py": job, "reward.py": "BONUS = 1"})
    assert launch(shared_cluster, ["run"], tmp_path / "job.py").stdout == "Checking\n"


@pytest.mark.parametrize(
    "writing",
    ["KERNEL.write_text('SCALE = 20')", "subprocess.run(f'echo SCALE = 20 > {KERNEL}', shell=True)"],
    ids=["itself", "by a command"],
)
def test_a_module_that_a_task_writes_replaces_that_of_an_earlier_run(shared_cluster, tmp_path, writing):
    job = f"""
        import os, pathlib, signal, subprocess, ray

        KERNEL = pathlib.Path(__file__).with_name("kernel.py")

        @ray.remote
        class User:
            def use(self):
                import kernel
                return kernel.SCALE, os.getpid()

        early = User.remote()
        uses = [ray.get(early.use.remote())]
        ray.get(ray.remote(lambda: {writing} and None).remote())
        late = User.remote()
        uses.append(ray.get(late.use.remote()))
        assert ray.get(ray.remote(deterministic=True)(lambda: __import__("kernel").SCALE).remote()) == 20
        KERNEL.write_text("SCALE = 300")
        for _, pid in uses:
            os.kill(pid, signal.SIGKILL)
        print([scale for scale, _ in uses + ray.get([early.use.remote(), late.use.remote()])])
    """
    write(tmp_path, {"job.py": job, "kernel.py": "SCALE = 1"})
    assert launch(shared_cluster, ["run"], tmp_path / "job.py").stdout == "[1, 20, 1, 20]\n"


@pytest.mark.parametrize("verb", [["run"], ["submit", "--wait"]], ids=["run", "submit"])
@pytest.mark.parametrize(
    "writing",
    [
        "FILE.write_text(text)",
        "(draft := FILE.with_suffix('.new')).write_text(text); draft.replace(FILE)",
        "subprocess.run(f'echo {text} > {FILE.name}', shell=True, cwd=FILE.parent)",
    ],
    ids=["itself", "by a rename", "by a command"],
)
def test_a_module_that_the_driver_rewrites_reaches_whoever_imports_it_next(shared_cluster, tmp_path, writing, verb):
    job = f"""
        import os, pathlib, signal, subprocess, ray

        FILE = pathlib.Path(__file__).with_name("candidate.py")

        @ray.remote
        class Judge:
            def score(self):
                import candidate
                return candidate.SCORE, os.getpid()

        judges, waiting = [Judge.remote()], Judge.remote()
        pids = [ray.get(judges[0].score.remote())[1]]
        for text, make in ("SCORE = 20", lambda: waiting), ("SCORE = 300", Judge.remote):
            {writing}
            judges.append(make())
            pids.append(ray.get(judges[-1].score.remote())[1])
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        print([ray.get(judge.score.remote())[0] for judge in judges])
    """
    write(tmp_path, {"job.py": job, "candidate.py": "SCORE = 1"})
    assert launch(shared_cluster, verb, tmp_path / "job.py").stdout == "[1, 20, 300]\n"


@pytest.mark.parametrize("deterministic", [False, True])
def test_a_task_is_sent_the_module_that_its_driver_had_last_written(shared_cluster, tmp_path, deterministic):
    job = f"""
        import pathlib, time, ray

        FILE = pathlib.Path(__file__).with_name("candidate.py")

        @ray.remote(deterministic={deterministic}, num_cpus=0)
        def score():
            while FILE.exists():
                time.sleep(0.01)
            import candidate
            return candidate.SCORE

        refs = []
        for number in 1, 2, 3:
            FILE.write_text(f"SCORE = {{number}}")
            refs.append(score.remote())
        FILE.unlink()
        print(ray.get(refs))
    """
    write(tmp_path, {"job.py": job})
    assert launch(shared_cluster, ["run"], tmp_path / "job.py").stdout == "[1, 2, 3]\n"


def test_a_source_that_does_not_compile_binds_nobody_and_any_other_change_is_mentioned(shared_cluster, tmp_path):
    job = """
        import pathlib, subprocess, ray

        @ray.remote(max_calls=1)
        def score():
            import broken, reward
            return broken.BONUS, reward.BONUS

        ray.wait([score.remote()])
        subprocess.run("echo BONUS = 100 | tee broken.* reward.* >&2", shell=True, cwd=pathlib.Path(__file__).parent)
        print(ray.get(score.remote()))
    """
    write(tmp_path, {"job.py": job, "broken.py": "BONUS = = 1", "reward.py": "BONUS = 1"})
    done = launch(shared_cluster, ["run"], tmp_path / "job.py")
    assert done.stdout == "(100, 1)\n" and "reward.py as this program first had it" in done.stderr


def test_a_package_finds_its_plug_ins_though_their_files_have_gone(shared_cluster, tmp_path):
    job = """
        import pkgutil, shutil, plugins, ray

        find = ray.remote(lambda: [it[1:] for it in pkgutil.iter_modules(plugins.__path__)])
        print(ray.get(find.remote()))
        shutil.rmtree(plugins.__path__[0])
        print(ray.get(find.remote()))
    """
    write(
        tmp_path, {"job.py": job} | dict.fromkeys(["plugins/__init__.py", "plugins/a.py", "plugins/b/__init__.py"], "")
    )
    assert launch(shared_cluster, ["run"], tmp_path / "job.py").stdout == "[('a', False), ('b', True)]\n" * 2


def test_two_modules_that_a_driver_has_loaded_under_one_name_are_not_taken_for_each_other(shared_cluster, tmp_path):
    job = """
        import importlib.util, pathlib, sys, ray

        for number in 1, 2:
            file = pathlib.Path(__file__).parent / str(number) / "config.py"
            spec = importlib.util.spec_from_file_location("config", file)
            config = sys.modules["config"] = importlib.util.module_from_spec(spec)
            spec.loader.exec_module(config)
            try:
                assert ray.get(ray.remote(lambda reward: reward()).remote(config.reward)) == number
            except ray.exceptions.RayError as error:
                assert "No module named 'config'" in str(error)
    """
    write(tmp_path, {"job.py": job} | {f"{number}/config.py": f"def reward(): return {number}" for number in (1, 2)})
    launch(shared_cluster, ["run"], tmp_path / "job.py")


def test_so_do_a_tasks_children_however_they_are_started(shared_cluster, tmp_path):
    job = """
        import multiprocessing, pathlib, joblib, ray, reward

        @ray.remote
        def ask(method):
            if method == "loky":
                return joblib.Parallel(2, backend="loky")([joblib.delayed(reward.bonus)()])[0]
            with multiprocessing.get_context(method).Pool(1) as pool:
                return pool.apply(reward.bonus)

        ray.get(ray.remote(reward.bonus).remote())
        pathlib.Path(reward.__file__).write_text("def bonus():\\n    return 100\\n")
        print(ray.get([ask.remote(method) for method in ("fork", "spawn", "forkserver", "loky")]))
    """
    write(tmp_path, {"job.py": job, "reward.py": "def bonus():\n    return 1\n"})
    assert launch(shared_cluster, ["run"], tmp_path / "job.py").stdout == "[1, 1, 1, 1]\n"


@pytest.mark.parametrize("checkpoint", ["auto", "pickle_every_call"])
def test_an_actor_comes_back_with_what_it_had_loaded_by_a_path_or_reloaded(shared_cluster, tmp_path, checkpoint):
    job = f"""
        import importlib.util, os, pathlib, signal, sys, ray

        def write(number):
            for name in "reward.py", "plug-in.py":
                pathlib.Path(__file__).with_name(name).write_text(f"def bonus(): return {{number}}")

        @ray.remote(checkpoint={checkpoint!r})
        class Simulator:
            def load(self):
                import reward

                self.reward = importlib.reload(reward)
                spec = importlib.util.spec_from_file_location("plugin", __file__.replace("job.py", "plug-in.py"))
                self.plugin = sys.modules["plugin"] = importlib.util.module_from_spec(spec)
                spec.loader.exec_module(self.plugin)
                return os.getpid()

            def step(self):
                return self.reward.bonus(), self.plugin.bonus()

        write(1)
        simulator = Simulator.remote()
        write(20)
        pid = ray.get(simulator.load.remote())
        write(300)
        os.kill(pid, signal.SIGKILL)
        print(ray.get(simulator.step.remote()))
    """
    write(tmp_path, {"job.py": job})
    assert launch(shared_cluster, ["run"], tmp_path / "job.py").stdout == "(20, 20)\n"


def test_what_a_driver_submits_after_a_reload_runs_on_the_new_version(shared_cluster, tmp_path):
    job = """
        import importlib, pathlib, ray, reward

        class Old:
            def bonus(self):
                return reward.BONUS

        task, actor = ray.remote(lambda: reward.BONUS), ray.remote(Old).remote()
        print(ray.get(task.remote()))
        pathlib.Path(reward.__file__).write_text("BONUS = 100")
        importlib.reload(reward)
        print(set(ray.get([task.remote() for _ in range(20)])), ray.get(actor.bonus.remote()))
    """
    write(tmp_path, {"job.py": job, "reward.py": "BONUS = 1"})
    assert launch(shared_cluster, ["run"], tmp_path / "job.py").stdout == "1\n{100} 1\n"


def test_a_module_that_the_program_makes_anew_or_reloads_is_taken_as_it_is(shared_cluster, tmp_path):
    job = """
        import importlib, pathlib, ray

        @ray.remote(max_calls=1)
        def judge(name):
            return importlib.import_module(name).SCORE

        @ray.remote
        def judge_afresh():
            import candidate
            return importlib.reload(candidate).SCORE

        ray.get(judge.remote("first"))
        for score in 1, 20, 300:
            pathlib.Path(__file__).with_name("made.py").write_text(f"SCORE = {score}")
            pathlib.Path(__file__).with_name("candidate.py").write_text(f"SCORE = {score}")
            print(*ray.get([judge.remote("made"), judge_afresh.remote()]))
    """
    write(tmp_path, {"job.py": job, "first.py": "SCORE = 0"})
    assert launch(shared_cluster, ["run"], tmp_path / "job.py").stdout == "1 1\n20 20\n300 300\n"


@pytest.mark.parametrize(("folder", "is_recomputed"), [("checkout", True), ("site-packages", False)])
def test_lineage_covers_the_users_modules_and_no_package_that_may_be_upgraded(
    own_cluster, tmp_path, monkeypatch, folder, is_recomputed
):
    name, runs = f"features_{is_recomputed}", tmp_path / "runs"
    source = f"def table():\n    open({str(runs)!r}, 'a').write('x')\n    return bytes([1]) * 100_000\n"
    write(tmp_path / folder, {f"{name}.py": source})
    monkeypatch.syspath_prepend(tmp_path / folder)
    own_cluster.up(4, 1)
    upwell.init(own_cluster.address)
    victim, table = own_cluster.other_node(), upwell.remote(deterministic=True)(importlib.import_module(name).table)

    def run_quickly():
        """A result that took over 250 ms is copied whatever made it."""
        runs.write_text("")
        began = time.monotonic()
        ready, _ = upwell.wait([table.options(**on_node(victim["id"], soft=True)).remote()], fetch_local=False)
        return time.monotonic() - began < 0.24 and ready

    [ref] = until(run_quickly)
    shutil.rmtree(tmp_path / folder)
    os.kill(victim["pid"], signal.SIGKILL)
    until(lambda: sum(node["Alive"] for node in upwell.nodes()) == 3)
    assert upwell.get(ref) == bytes([1]) * 100_000
    assert runs.read_text() == ("xx" if is_recomputed else "x")


@pytest.mark.parametrize("checkpoint", ["auto", "pickle_every_call"])
def test_a_recovered_actor_gives_its_children_the_folder_as_it_first_read_it(testbed, tmp_path, checkpoint):
    @upwell.remote(checkpoint=checkpoint)
    class Launcher:
        def __upwell_save__(self):
            return None

        def __upwell_restore__(self, _):
            pass

        def launch(self):
            child = upwell.remote(runtime_env={"working_dir": tmp_path / "given"})(lambda: Path("note").read_text())
            return upwell.get(child.remote()), os.getpid()

    write(tmp_path, {"given/note": "first"})
    launcher = Launcher.remote()
    _, pid = upwell.get(launcher.launch.remote())
    write(tmp_path, {"given/note": "second"})
    os.kill(pid, signal.SIGKILL)
    assert upwell.get(launcher.launch.remote())[0] == "first"
