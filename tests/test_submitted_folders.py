"""A job's tasks have its folder as it was submitted, with what the job itself has changed."""

import json
import subprocess
import textwrap

import pytest

SCRIPT = """
import ctypes, json, multiprocessing, os, pathlib, shutil, subprocess, sys, time, upwell

def files():
    return {{str(it): it.read_text() for it in pathlib.Path().rglob("*.txt")}}

while not os.path.exists(sys.argv[1]):
    time.sleep(0.05)
env, write = {{"working_dir": "."}}, lambda name="made.txt": pathlib.Path(name).write_text("own")
{}
print(json.dumps(upwell.get(upwell.remote(runtime_env=env)(files).remote())))
"""
SUBMITTED = {"config.txt": "first", "gone.txt": "first", "data/a.txt": "first"}
MADE = SUBMITTED | {"made.txt": "own"}
CRASH = """
    with upwell.unrecorded(saves=False):
        if not os.path.exists(flag := sys.argv[1] + "-crashed"):
            os.mkdir(flag)
            os.abort()
"""
CASES = {
    "nothing": ("", SUBMITTED),
    "a command that changes nothing": ("subprocess.run(['ls', '.'], stdout=subprocess.DEVNULL)", SUBMITTED),
    "a folder that is there": (
        "os.makedirs('.', exist_ok=True); shutil.copy('data/a.txt', '.')",
        SUBMITTED | {"a.txt": "first"},
    ),
    "a write": ("write(); write('config.txt')", MADE | {"config.txt": "own"}),
    "a removal": ("shutil.rmtree('data')", {"config.txt": "first", "gone.txt": "first"}),
    "a move": ("os.rename('data', 'b')", {"config.txt": "first", "gone.txt": "first", "b/a.txt": "first"}),
    "a command": ("os.system('printf own > $(echo made).txt')", MADE),
    "a command that removes": ("os.system('rm -r dat?')", {"config.txt": "first", "gone.txt": "first"}),
    "native code": ("libc = ctypes.CDLL(None); libc.write(libc.creat(b'made.txt', 0o600), b'own', 3)", MADE),
    "a fork": ("(child := multiprocessing.get_context('fork').Process(target=write)).start(); child.join()", MADE),
    "a task": ("upwell.get(upwell.remote(write).remote())", MADE),
    "a task and a crash": ("upwell.get(upwell.remote(write).remote())" + textwrap.dedent(CRASH), MADE),
    "a command and a crash": ("os.system('printf own > $(echo made).txt')" + textwrap.dedent(CRASH), MADE),
    "a write and a crash": (
        "write(); shutil.rmtree('data')" + textwrap.dedent(CRASH),
        {"config.txt": "first", "gone.txt": "first", "made.txt": "own"},
    ),
    "exclusions that are computed": (
        "env['excludes'] = ['DATA'.lower()]",
        {"config.txt": "first", "gone.txt": "first"},
    ),
}


def run_job(cluster, tmp_path, script):
    (folder := tmp_path / "project" / "data").mkdir(parents=True, exist_ok=True)
    folder = folder.parent
    for name, text in (SUBMITTED | {"main.py": script}).items():
        (folder / name).write_text(text)
    job = subprocess.check_output(cluster.command_line("submit", "main.py", tmp_path / "edited"), cwd=folder, text=True)
    (folder / "config.txt").write_text("second")
    (folder / "later.txt").write_text("second")
    (folder / "gone.txt").unlink()
    (tmp_path / "edited").touch()
    return json.loads(subprocess.check_output(cluster.command_line("wait", job.strip())))


@pytest.mark.parametrize(("action", "expected"), CASES.values(), ids=CASES)
def test_only_the_jobs_own_changes_count(action, expected, shared_cluster, tmp_path):
    assert run_job(shared_cluster, tmp_path, SCRIPT.format(action)) == expected


@pytest.mark.parametrize("path", ["os.getcwd()", "os.path.dirname(os.path.abspath(__file__))"])
def test_a_computed_working_dir_is_as_it_was_submitted(path, shared_cluster, tmp_path):
    assert run_job(shared_cluster, tmp_path, SCRIPT.format("").replace('"."', path)) == SUBMITTED


WRITERS = {
    "a database": "import sqlite3; sqlite3.connect('made.txt', isolation_level=None).execute('create table t (n)')",
    "DuckDB": "import duckdb; duckdb.connect('made.txt').execute('create table t (n int)').close()",
    "HDF5": "import h5py; h5py.File('made.txt', 'w').close()",
    "a tensor": "import torch; torch.save(torch.zeros(3), 'made.txt')",
    "in unrecorded": "with upwell.unrecorded(): write('draft'); os.replace('draft', 'made.txt')",
    "an array": "import numpy; numpy.zeros(3).tofile('made.txt')",
    "a map": "import numpy; numpy.memmap('made.txt', 'u1', 'w+', shape=3).flush()",
    "a replacement": "write('/tmp/' + str(os.getpid())); shutil.move('/tmp/' + str(os.getpid()), 'made.txt')",
    "a link": "os.symlink('data/a.txt', 'made.txt')",
    "a thread": "import threading; (thread := threading.Thread(target=write)).start(); thread.join()",
    "a command that is still running": "subprocess.Popen('printf own > $(echo made).txt; sleep 100', shell=True)\n"
    "while not os.path.exists('made.txt'): time.sleep(0.05)",
    "a pool": "multiprocessing.get_context('fork').Pool(1).apply(pathlib.Path('made.txt').touch)",
}


@pytest.mark.parametrize("action", WRITERS.values(), ids=WRITERS)
def test_whatever_the_job_makes_is_there(action, shared_cluster, tmp_path):
    script = SCRIPT.format(action).replace("it.read_text()", "it.read_text('latin-1')")
    files = run_job(shared_cluster, tmp_path, script)
    assert files.pop("made.txt") is not None and files == SUBMITTED


def test_a_folder_that_the_job_has_replaced_from_above_is_its_own(shared_cluster, tmp_path):
    action = "os.makedirs('new/inner'); write('new/inner/made.txt'); os.rename('data', 'old'); os.rename('new', 'data')"
    script = SCRIPT.format(action).replace('"."', '"data/inner"')
    (inner := tmp_path / "project/data/inner").mkdir(parents=True)
    (inner / "first.txt").touch()
    assert run_job(shared_cluster, tmp_path, script) == {"made.txt": "own"}


def test_the_job_may_write_where_a_link_leads(shared_cluster, tmp_path):
    for name in "project", "outside":
        (tmp_path / name).mkdir()
    (tmp_path / "target").write_text("first")
    (tmp_path / "project/made.txt").symlink_to("../target")
    (tmp_path / "project/linked").symlink_to("../outside")
    script = SCRIPT.format("write('../target'); write('../outside/new.txt')")
    assert run_job(shared_cluster, tmp_path, script) == MADE | {"linked/new.txt": "own"}


def test_the_jobs_own_ignore_file_counts(shared_cluster, tmp_path):
    script = SCRIPT.format("pathlib.Path('data/.gitignore').write_text('a.txt')")
    assert run_job(shared_cluster, tmp_path, script) == {"config.txt": "first", "gone.txt": "first"}
