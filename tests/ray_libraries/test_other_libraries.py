"""Libraries that reach a little way into Ray, and the parts of Ray that are refused although they are installed."""

import os
import textwrap
from unittest import mock

import pytest

from benchmarks.ray_libraries.running import variables
from support import run_upwell
from upwell._as_ray.installed import NEWEST

VERSION = "{}.{}.0".format(*NEWEST)


def run(source, folder):
    """From a file, since Hamilton reads its functions' source."""
    (folder / "program.py").write_text(textwrap.dedent(source))
    done = run_upwell("run", folder / "program.py", env=variables(VERSION) | {"RAY_TMPDIR": folder})
    assert done.returncode == 0, done.stderr
    return done


def test_modin_hamilton_and_dask_compute_on_workers(tmp_path):
    source = """
        import os
        import sys

        import dask.array
        import modin.pandas
        import ray
        from hamilton import driver
        from hamilton.plugins.h_ray import RayGraphAdapter
        from hamilton.base import DictResult
        from ray.util.dask import ray_dask_get

        ray.init(num_cpus=2)
        table = modin.pandas.DataFrame({"key": [n % 3 for n in range(300)], "value": range(300)})
        assert table.groupby("key")["value"].sum().tolist() == [14850, 14950, 15050]
        assert isinstance(table._query_compiler._modin_frame._partitions[0][0].list_of_blocks[0], ray.ObjectRef)

        def doubled(n: int) -> int:
            return 2 * n

        def signed(doubled: int) -> tuple:
            return doubled + 1, os.getpid()

        flow = driver.Driver({}, sys.modules[__name__], adapter=RayGraphAdapter(DictResult()))
        answer, pid = flow.execute(["signed"], inputs={"n": 20})["signed"]
        assert answer == 41 and pid != os.getpid()

        assert dask.array.arange(1000, chunks=100).sum().compute(scheduler=ray_dask_get) == 499500
        assert dask.delayed(os.getpid)().compute(scheduler=ray_dask_get) != os.getpid()
        assert "_raylet" not in open("/proc/self/maps").read()
    """
    run(source, tmp_path)


def test_a_workers_bar_is_drawn_by_its_driver(tmp_path):
    source = """
        import ray
        from ray.experimental import tqdm_ray

        @ray.remote
        def sample():
            bar = tqdm_ray.tqdm(total=5, desc="sampling")
            bar.update(5)
            bar.close()

        ray.get(sample.remote())
    """
    done = run(source, tmp_path)
    assert "sampling: 100%" in done.stderr and "magic" not in done.stdout + done.stderr


def test_only_the_libraries_own_actors_forget_their_state_and_they_say_so(tmp_path):
    source = """
        import pytest
        import ray
        from ray.tune import Stopper

        class Plain:
            def __init__(self):
                self.count = 0

            def add(self):
                self.count += 1
                return self.count

        class Inherited(Plain, Stopper):
            pass

        plain, inherited = (ray.remote(max_restarts=1)(cls).remote() for cls in (Plain, Inherited))
        for actor in plain, inherited:
            assert ray.get(actor.add.remote()) == 1
            ray.kill(actor, no_restart=False)
        assert ray.get([plain.add.remote(), inherited.add.remote()]) == [2, 2]

        library = dict(__name__="ray.tune.maker", cls=ray.remote(max_restarts=1)(Inherited))
        looked_after = eval("cls.remote()", library)
        assert ray.get(looked_after.add.remote()) == 1
        ray.kill(looked_after, no_restart=False)
        with pytest.raises(ray.exceptions.ActorUnavailableError):
            ray.get(looked_after.add.remote())
        assert ray.get(looked_after.add.remote()) == 1
    """
    run(source, tmp_path)


def test_a_trial_that_asks_for_more_than_it_reserved_is_told_so(tmp_path):
    source = f"""
        import ray
        from ray import tune

        def greedy(config):
            ray.get(ray.remote(lambda: None).remote())

        (result,) = tune.Tuner(greedy, run_config=tune.RunConfig(storage_path={str(tmp_path)!r})).fit()
        assert "No trial resources are available" in str(result.error)
    """
    run(source, tmp_path)


@pytest.mark.alone  # It imports Tune again and again, which takes half of its limit on a quiet machine.
@pytest.mark.parametrize("fit", ["tuner.fit()", "ThreadPool(1).apply(tuner.fit)"], ids=["replayed", "in a thread"])
def test_a_submitted_search_that_keeps_losing_its_process_says_how_to_go_on(own_cluster, tmp_path, fit):
    source = f"""
        import os
        from multiprocessing.pool import ThreadPool

        from ray import tune

        class Crash(tune.Callback):
            def on_trial_result(self, **_info):
                os.kill(os.getpid(), 9)

        log = open({str(tmp_path / "log")!r}, "w")
        settings = tune.RunConfig(storage_path={str(tmp_path)!r}, callbacks=[Crash()])
        tuner = tune.Tuner(lambda config: {{"score": 1}}, run_config=settings)
        {fit}
    """
    (tmp_path / "search.py").write_text(textwrap.dedent(source))
    with mock.patch.dict(os.environ, variables(VERSION) | {"RAY_TMPDIR": str(tmp_path)}):
        own_cluster.up(1, 2)
        done = run_upwell("submit", "--wait", "--dir", own_cluster.directory, tmp_path / "search.py")
    assert done.returncode == 1 and "Tuner.restore()" in done.stderr, done.stderr


@pytest.mark.heavy
def test_a_submitted_script_that_loses_its_process_does_not_repeat_a_search_that_ended(own_cluster, tmp_path):
    source = f"""
        import ctypes, os

        from ray import tune

        def objective(config):
            with open({str(tmp_path / "trials")!r}, "a") as trials:
                trials.write(".")
            return {{"score": config["x"]}}

        settings = tune.RunConfig(storage_path={str(tmp_path)!r}, verbose=0)
        results = tune.Tuner(objective, param_space={{"x": tune.grid_search([1, 2])}}, run_config=settings).fit()
        if ctypes.CDLL(None).mkdir({bytes(tmp_path / "ran")!r}, 0o700) == 0:
            os.kill(os.getpid(), 9)
        print(results.get_best_result("score", "max").config)
    """
    (tmp_path / "search.py").write_text(textwrap.dedent(source))
    with mock.patch.dict(os.environ, variables(VERSION) | {"RAY_TMPDIR": str(tmp_path)}):
        own_cluster.up(1, 2)
        done = run_upwell("submit", "--wait", "--dir", own_cluster.directory, tmp_path / "search.py")
    assert done.returncode == 0 and done.stdout.endswith("{'x': 2}\n"), done.stderr
    assert (tmp_path / "trials").read_text() == ".."


def test_whatever_is_missing_names_upwell(tmp_path):
    source = """
        import pytest
        import ray

        for statement in [
            "ray.data.range(10).count()",
            "ray.data.from_items([1])",
            "from ray import serve",
            "import ray.dag",
            "import ray.util.tracing",
            "from ray.job_submission import DriverInfo; DriverInfo()",
            "from ray.util.state import list_objects; list_objects()",
            "from ray.experimental.locations import get_object_locations; get_object_locations([])",
            "ray._private.worker.global_worker.core_worker.get_job_config()",
            "ray._raylet.GcsClient()",
            "ray.LoggingConfig()",
        ]:
            with pytest.raises((ImportError, AttributeError, NotImplementedError), match="Upwell does not support"):
                print(statement)
                exec(statement)
    """
    run(source, tmp_path)
