"""What a release has stored opens after `upwell down`, `pip install` and `upwell up`, and its work ends rightly."""

import hashlib
import importlib
import json
import operator
import os
import pkgutil
import re
import shutil
import subprocess
import sys
import sysconfig
import textwrap
import venv
from pathlib import Path
from unittest import mock

import pytest

import upwell
from packaging_tools import make_wheel
from support import PATIENCE_S, LocalCluster, until, write_files
from upwell._remote.interface import Interface

PROGRAMS = Path(__file__).with_name("released")
PACKAGE = Path(upwell.__file__).parent

# The first to run may have to build the release.
pytestmark = pytest.mark.timeout(1800)


def older(release):
    return pytest.param(release, marks=pytest.mark.older_release)


class Installation(LocalCluster):
    """A cluster with an environment of its own, in which Upwell can be replaced."""

    def __init__(self, folder):
        super().__init__(str(folder / "cluster"))
        self.folder, self.prefix = folder, folder / "environment"
        self.python = self.prefix / "bin/python"
        venv.create(self.prefix, symlinks=True)
        self.site = Path(sysconfig.get_path("purelib", vars={"base": self.prefix}))
        (self.site / "libraries.pth").write_text(sysconfig.get_path("purelib"))
        self.package = self.site / "upwell"

    def command_line(self, verb, *flags):
        return [self.python, "-m", "upwell", verb, "--dir", self.directory, *map(str, flags)]

    def install_first_release(self, target):
        self.install_release("first", target)

    def install_release(self, release, target):
        wheel = subprocess.check_output([PROGRAMS / "build-wheel", sys.executable, release], text=True).strip()
        pip = [sys.executable, "-m", "pip", "install", "--quiet", "--no-deps", "--no-index", "--no-compile"]
        subprocess.run([*pip, "--target", target, wheel], check=True)

    def install_this_release(self):
        """As pip does it. Nothing of the old one is left, not even a spare of its library."""
        sizes = [library.stat().st_size for library in self.package.glob("*.so")]
        for spare in Path(f"/var/tmp/upwell-libraries-{os.geteuid()}").glob("*"):
            if spare.stat().st_size in sizes:
                spare.unlink(missing_ok=True)
        shutil.rmtree(self.package, ignore_errors=True)
        shutil.copytree(PACKAGE, self.package, ignore=shutil.ignore_patterns("__pycache__"))

    def run(self, *arguments):
        done = subprocess.run([self.python, *arguments], capture_output=True, text=True, timeout=2 * PATIENCE_S)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def ask_imaged(self, method):
        program = f"""
            import json, upwell
            upwell.init({self.address!r}, namespace="kept")
            print(json.dumps(upwell.get(upwell.get_actor("imaged").{method}.remote()), default=bytes.hex))
        """
        return json.loads(self.run("-c", textwrap.dedent(program)))

    def actors(self):
        return {row["name"]: row for row in json.loads(self.command("list", "actors", "--json"))}

    def begin_work(self):
        self.up(3, 2)
        self.digest = json.loads(self.run(PROGRAMS / "before.py", self.address, self.folder))
        with mock.patch.dict(os.environ, UPWELL_ON_DIVERGENCE="warn"):  # One of its calls differs in a replay.
            self.job = self.command("submit", PROGRAMS / "script.py", self.folder).split()[0]
        until((self.folder / "script.began").exists)
        origins = {name: row["restores_from"] for name, row in self.actors().items()}
        assert (origins["constructed"], origins["pickled"]) == ("constructor", "pickle")
        assert origins["imaged"] in ("snapshot", "savepoint")
        self.down()

    def start_upgraded(self):
        with open(self.package / "util/executor.py", "a") as late:
            late.write("RELEASE = 'new'\n")
        (self.folder / "upgraded").touch()
        self.up(3, 2)

    def finish_work(self):
        self.run(PROGRAMS / "after.py", self.address)
        assert "ended True 2" in self.command("wait", self.job)

    def check_imaged(self):
        assert self.ask_imaged("read") == self.digest
        assert self.ask_imaged("import_late") == [3, "old"]

    def restart(self):
        self.down()
        self.up(3, 2)


@pytest.fixture
def installed(tmp_path):
    installation = Installation(tmp_path)
    yield installation
    installation.down()
    shutil.rmtree(installation.prefix)


@pytest.mark.older_release
def test_the_first_releases_folder_opens_and_its_work_ends_rightly(installed):
    installed.install_first_release(installed.site)
    installed.begin_work()
    installed.install_this_release()
    installed.install_first_release(installed.prefix / "upwell-35")
    installed.start_upgraded()
    installed.finish_work()
    assert installed.ask_imaged("read") == installed.digest

    # The old engine takes another image, which needs no old release.
    installed.ask_imaged("draw")
    installed.digest = installed.ask_imaged("read")
    shutil.rmtree(installed.prefix / "upwell-35")
    installed.restart()
    installed.check_imaged()


@pytest.mark.older_release
def test_its_backup_opens_and_a_node_without_that_release_says_what_to_do_and_loses_nothing(installed):
    installed.install_first_release(installed.site)
    installed.begin_work()
    backup = installed.folder / "backup"
    subprocess.run(["cp", "-a", installed.directory, backup], check=True)
    shutil.rmtree(installed.directory)
    installed.directory = str(backup)
    installed.install_this_release()
    installed.start_upgraded()
    installed.finish_work()

    def advice():
        return re.search(r"--target (\S+) WHEEL", "".join(log.read_text() for log in backup.rglob("*.log")))

    until(lambda: "cannot be restored from its snapshot" in installed.actors()["imaged"]["why"])
    installed.install_first_release(until(advice)[1])
    installed.restart()
    installed.check_imaged()


@pytest.mark.older_release
def test_an_image_that_was_taken_after_pip_had_run_imports_nothing_of_the_new_release(installed):
    installed.install_first_release(installed.site)
    installed.install_first_release(installed.prefix / "upwell-35")
    installed.begin_work()
    installed.up(3, 2)
    installed.ask_imaged("read")
    [library] = installed.package.glob("*.so")
    os.replace(shutil.copy(library, installed.folder), library)
    installed.ask_imaged("draw")
    installed.digest = installed.ask_imaged("read")
    installed.down()
    installed.install_this_release()
    installed.start_upgraded()
    installed.check_imaged()


@pytest.mark.older_release
def test_its_folder_is_refused_by_another_python(installed):
    installed.install_first_release(installed.site)
    installed.up(1, 1, "--copies", 1)
    program = f"import upwell; upwell.init({installed.address!r}); upwell.get(upwell.remote(lambda: 1).remote())"
    installed.run("-c", program)
    installed.down()
    installed.install_this_release()
    ours = "/python{}{}.zip".format(*sys.version_info).encode()
    for segment in Path(installed.directory).rglob("*.wal"):
        segment.write_bytes(segment.read_bytes().replace(ours, b"/python399.zip"))
    done = subprocess.run(installed.command_line("up"), capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 1 and "3.99" in done.stderr


@pytest.mark.older_release
def test_its_tapes_turns_and_savepoints_are_replayed_as_they_were_recorded(installed):
    installed.install_first_release(installed.site)
    installed.up(3, 2)
    installed.run(PROGRAMS / "inputs.py", "begin", installed.address, installed.folder)
    installed.down()
    installed.install_this_release()
    installed.install_first_release(installed.prefix / "upwell-35")
    installed.start_upgraded()
    installed.run(PROGRAMS / "inputs.py", "check", installed.address, installed.folder)


@pytest.mark.older_release
def test_the_first_release_refuses_an_upgraded_folder_by_name_and_leaves_it_as_it_is(installed):
    installed.install_first_release(installed.site)
    for _ in range(4):  # Each start begins a segment, and it looks at whichever is listed first.
        installed.restart() if installed.address else installed.up(3, 2)
    installed.down()
    installed.install_this_release()
    installed.up(3, 2)
    installed.down()
    shutil.rmtree(installed.package)
    installed.install_first_release(installed.site)

    def contents():
        return {path: path.read_bytes() for path in Path(installed.directory).rglob("*") if path.is_file()}

    before, key = contents(), Path(installed.directory, "cluster.key")
    assert all(data[16] != 35 for path, data in before.items() if path.suffix == ".wal" and data)
    for node in Path(installed.directory).glob("node-*"):
        command = [installed.python, "-m", "upwell", "node", "--dir", node, "--key-file", installed.folder / "key"]
        (installed.folder / "key").write_text(key.read_text().splitlines()[0])
        (installed.folder / "key").chmod(0o600)
        done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
        assert done.returncode == 1 and "another version of Upwell, in format" in done.stderr
    assert contents() == before


@pytest.mark.parametrize("release", [older("second"), older("third"), "fourth"])
def test_a_later_releases_folder_opens_and_its_work_ends_rightly(installed, release):
    installed.install_release(release, installed.site)
    installed.begin_work()
    installed.install_this_release()
    installed.start_upgraded()
    installed.finish_work()
    assert installed.ask_imaged("read") == installed.digest

    # The old engine takes another image, for a new node.
    installed.ask_imaged("draw")
    installed.digest = installed.ask_imaged("read")
    installed.restart()
    installed.check_imaged()


@pytest.mark.parametrize("release", [older("second"), older("third"), "fourth"])
def test_a_later_releases_inputs_are_replayed_as_they_were_recorded(installed, release):
    installed.install_release(release, installed.site)
    installed.up(3, 2)
    installed.run(PROGRAMS / "inputs.py", "begin", installed.address, installed.folder)
    installed.down()
    installed.install_this_release()
    installed.start_upgraded()
    installed.run(PROGRAMS / "inputs.py", "check", installed.address, installed.folder)


JOBS = {
    "train.py": """
        import os, sys, time
        import upwell
        from upwell.util.metrics import Counter

        import lab

        @upwell.remote
        class Learner:
            total = 0

            def learn(self, step):
                self.total += lab.reward(step, *FLAGS)
                print("learnt", step, flush=True)
                Counter("steps").inc()
                return self.total

        FLAGS = sys.argv[2:]
        learner = Learner.remote()
        for step in range(4):
            while step == 2 and not os.path.exists(sys.argv[1]):
                time.sleep(0.05)
            print("total", upwell.get(learner.learn.remote(step)), flush=True)
        print(os.environ["COLOUR"], *(__import__(it).VERSION for it in os.environ["PACKAGES"].split()))
        sys.exit(int(os.environ["STATUS"]))
        """,
    "lab.py": """
        def reward(step, bug=None):
            if bug and step == 2:
                raise ValueError("a bug")
            return step
        """,
}


def test_the_last_releases_jobs_go_on_from_every_state(installed):
    project, upgraded = write_files(installed.folder / "project", JOBS), installed.folder / "upgraded"
    make_wheel(project / "wheels", "legs", "1.0")
    (project / "requirements.txt").write_text("--no-index\n-f wheels\nlegs\n")

    def command(*words):
        done = subprocess.run(installed.command_line(*words), cwd=project, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr

    def submit(name, *flags, arguments=(upgraded,), status=0, packages=""):
        variables = "--env=COLOUR=red", f"--env=STATUS={status}", f"--env=PACKAGES={packages}"
        command("submit", f"--name={name}", "--working-dir=.", *variables, *flags, "train.py", *arguments)

    def lines(name, word):
        texts = (json.loads(it)["text"] for it in installed.command("logs", name, "--json").splitlines())
        return [it for it in texts if it.startswith(word)]

    def states():
        return {row["name"]: row["state"].split()[0] for row in installed.listed("jobs")}

    installed.install_release("fourth", installed.site)
    installed.up(3, 2)
    submit("ended", arguments=[project])
    submit("failed", arguments=[project], status=3)
    submit("stopped")
    submit("running", "--pip=requirements.txt", packages="legs")
    submit("paused", "--pause-on-error", arguments=[project, "bug"])
    submit("parked", "--cpus=6")
    until(lambda: all(len(lines(it, "total")) == 2 for it in ("stopped", "running", "parked")))
    command("stop", "stopped")
    submit("urgent", "--cpus=6", "--priority=5")
    submit("queued", "--cpus=6")
    until(lambda: len(lines("urgent", "total")) == 2)
    before = {name: name for name in ("ended", "failed", "stopped", "running", "paused", "parked", "queued")}
    until(lambda: states() == before | {"urgent": "running"})
    installed.down()

    installed.install_this_release()
    installed.up(3, 2)
    until(lambda: states() == before | {"urgent": "running"})
    (project / "lab.py").write_text("def reward(step, bug=None):\n    return step\n")
    command("resume", "paused", "--reload")
    upgraded.touch()
    finished = "ended", "running", "paused", "parked", "urgent", "queued"
    until(lambda: states() == before | dict.fromkeys(finished, "ended"))
    for name in *finished, "failed":
        assert lines(name, "total") == ["total 0", "total 1", "total 3", "total 6"], name
        assert lines(name, "learnt") == [f"learnt {step}" for step in range(4)], name
        assert lines(name, "red") == ["red 1.0" if name == "running" else "red"], name
    assert lines("stopped", "total") == ["total 0", "total 1"]
    assert sum(row["value"] for row in installed.listed("metrics") if row["name"] == "steps") == 7 * 4 + 2


MOVES = {
    "upwell._core.process": "upwell._core.context",
    "upwell._remote.interface": "upwell._core.methods",
    "upwell._commands.script_output": "upwell._core.ending",
    "upwell._core.canonical.forms": "upwell._core.forms",
    "upwell._worker.checkpoint.image.writing": "upwell._worker.images",
}


def rearrange(package):
    """Moves some modules, moves every line, and gives the library another build ID."""
    for old, new in MOVES.items():
        (package.parent / f"{old.replace('.', '/')}.py").rename(package.parent / f"{new.replace('.', '/')}.py")
    for file in package.rglob("*.py"):
        source = file.read_text()
        for old, new in MOVES.items():
            (parent, name), (new_parent, new_name) = old.rsplit(".", 1), new.rsplit(".", 1)
            moved = rf"from {new_parent} import {new_name} as {name}; from {parent} import \1\2"
            source = re.sub(rf"from {parent} import ([\w, ]*)\b{name}\b,?(.*)", moved, source)
            source = re.sub(rf"{re.escape(old)}\b", new, re.sub(r"; from \S+ import *$", "", source, flags=re.M))
        file.write_text(f"# A comment.\n{source}")
    [library] = package.glob("*.so")
    with open(library, "r+b") as file:
        file.seek(re.search(rb"\x03\0\0\0GNU\0", file.read(4096)).end())
        file.write(os.urandom(8))


@pytest.mark.parametrize("release", [older("first"), "this"])
def test_nothing_that_is_stored_depends_on_our_lines_our_modules_or_our_library(installed, release):
    if release == "first":
        installed.install_first_release(installed.site)
        installed.install_first_release(installed.prefix / "upwell-35")
    else:
        installed.install_this_release()
    installed.begin_work()
    installed.install_this_release()
    rearrange(installed.package)
    installed.start_upgraded()
    installed.finish_work()
    installed.check_imaged()


def test_every_name_that_has_been_stored_loads_and_is_written_as_it_was():
    for line in (PROGRAMS / "stored_names.txt").read_text().splitlines()[1:]:
        module, name = line.split()
        assert operator.attrgetter(name)(importlib.import_module(module)).__module__ == module, line


def test_every_function_that_is_pinned_in_call_sites_is_where_its_pin_says():
    table = (Path(__file__).parents[1] / "crates/recorder/src/host/call_sites.rs").read_text()
    modules = re.findall(r'"([\w.]+)",\s*&\[(.*?)\]', table, re.DOTALL)
    assert modules
    for module, pins in modules:
        path = PACKAGE / "_as_ray/path" if module.startswith("ray.") else PACKAGE.parent
        path = path.joinpath(*module.split("."))
        source = (path / "__init__.py" if path.is_dir() else path.with_suffix(".py")).read_text()
        assert [it for it in re.findall(r'\("(\w+)"', pins) if f"def {it}(" not in source] == [], module


def test_our_own_actors_have_the_interfaces_with_which_they_were_released():
    """A replay compares them. A method that is added goes in `_LATER_METHODS`."""
    released = {
        "util.gymnasium:_Host": "2d1ccad94641cc30",
        "util.multiprocessing.pool:PoolActor": "1da8e11e3d48a37f",
        "util.queue:_QueueActor": "6905e887dfc6e1f8",
        "testing:_Probe": "26c4aac762f9e22f",
        "_commands.script:SubmittedScript": "dda9dc6a2da04ba6",
        "_as_ray.key_value:KeyValueStore.__ray_actor_class__": "592e9e4184d5d35d",
    }
    interfaces = {name: Interface.of(pkgutil.resolve_name(f"upwell.{name}")).encoded for name in released}
    assert {name: hashlib.sha256(it).hexdigest()[:16] for name, it in interfaces.items()} == released
