"""`upwell run`: programs that say `import ray`, and what they are told about the parts that we lack."""

import os
import textwrap

import pytest

import upwell
from support import run_script, run_upwell

LIBRARY = """
    import ray
    from ray.util.placement_group import PlacementGroup

    def twice(value):
        from ray.util.queue import Queue

        queue = Queue()
        queue.put(ray.put(2 * value))
        return queue.get()
"""

PROGRAM = """
    import sys

    import library
    import ray.util.placement_group
    import upwell
    from ray.exceptions import RayError

    assert RayError is upwell.exceptions.RayError and callable(ray.util.placement_group)
    assert ray.__version__.startswith("2.")
    ray.init()
    print(__name__, ray.get(ray.remote(library.twice).remote(int(sys.argv[2]))), len(ray.nodes()))
    sys.exit(7)
"""


@pytest.fixture
def program(tmp_path):
    (tmp_path / "library.py").write_text(textwrap.dedent(LIBRARY))
    (tmp_path / "program.py").write_text(textwrap.dedent(PROGRAM))
    return tmp_path / "program.py"


def test_a_program_and_its_libraries_run_with_no_edit(program):
    done = run_upwell("run", "-m", "program", "--address", 21, cwd=program.parent)
    assert (done.returncode, done.stdout) == (7, "__main__ 42 1\n"), done.stderr


@pytest.mark.parametrize("verb", [["run"], ["submit", "--wait"]])
def test_so_they_do_on_a_cluster_that_was_started_without_the_alias(program, shared_cluster, verb):
    done = run_upwell(*verb, "--dir", shared_cluster.directory, program, "--n", 21)
    assert (done.returncode, done.stdout) == (7, "__main__ 42 3\n"), done.stderr


def test_a_python_that_the_program_starts_has_the_alias_too():
    done = run_upwell("run", "-c", "import os, sys; sys.exit(os.system(sys.executable + ' -c \"import ray\"'))")
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize(
    ("statement", "name"),
    [("import ray.tune", "ray.tune"), ("from ray import serve", "serve"), ("import ray; ray.data.range", "ray.data")],
)
def test_a_library_of_rays_that_we_lack_is_named(statement, name):
    error = run_upwell("run", "-c", statement).stderr.splitlines()[-1]
    assert name in error and "Upwell" in error


def test_a_release_of_ray_that_is_not_tested_is_refused_unless_the_user_insists(tmp_path):
    (tmp_path / "ray" / "_private").mkdir(parents=True)
    files = {"__init__": "raise SystemExit", "_version": 'version = "3.0.0"', "tune": "print('tuned')"}
    for name, source in (files | {"_private/log": "generate_logging_config = int"}).items():
        (tmp_path / "ray" / f"{name}.py").write_text(source)
    variables = os.environ | {"PYTHONPATH": str(tmp_path)}
    assert "is Ray 3.0.0" in run_upwell("run", "-c", "import ray.tune", env=variables).stderr
    assert run_upwell("run", "-c", "import ray.tune", env=variables | {"UPWELL_UNTESTED_RAY": "1"}).stdout == "tuned\n"


def test_a_function_of_rays_that_we_lack_is_named():
    with pytest.raises(AttributeError, match=r"does not support ray\.util\.collective"):
        _ = upwell.util.collective


def test_importing_upwell_loads_nothing_that_is_slow_or_optional():
    loaded = run_script("import sys, upwell; print(*sys.modules)").stdout.split()
    assert {"asyncio", "concurrent.futures", "gymnasium", "joblib", "multiprocessing", "numpy"}.isdisjoint(loaded)
