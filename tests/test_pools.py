"""`util.multiprocessing`, `util.executor` and `util.joblib`: the ways to share out plain calls."""

import asyncio
import concurrent.futures
import multiprocessing
import os
import threading
import time

import dask
import joblib
import numpy as np
import pytest

import upwell
from support import Counter, echo, kill_node_of, once_exists, until
from upwell.util import as_completed, map_unordered
from upwell.util.executor import Executor
from upwell.util.joblib import register_ray
from upwell.util.joblib.ray_backend import RayBackend
from upwell.util.multiprocessing import Pool

SETTINGS = {}


def remember(value):
    SETTINGS["value"] = value


def add_remembered(number):
    return SETTINGS["value"] + number


def inverse(number):
    return 1 / number


def test_results_come_as_they_are_completed(on_cluster, tmp_path):
    results = as_completed([once_exists.remote(tmp_path / "go", "late"), echo.remote("early")], chunk_size=1)
    assert next(results) == "early"
    (tmp_path / "go").touch()
    assert list(results) == ["late"]
    assert sorted(map_unordered(echo, range(20), backpressure_size=3)) == list(range(20))


def test_a_pool_maps_as_the_standard_one_does(on_cluster):
    with Pool(3) as pool:
        assert pool.map(abs, range(-50, 0)) == list(pool.imap(abs, range(-50, 0), 7)) == list(range(50, 0, -1))
        assert sorted(pool.imap_unordered(abs, iter([-1, -2]))) == [1, 2]
        assert pool.starmap(max, zip([1, 4], [3, 2], strict=True)) == [3, 4]
        assert pool.apply(int, ["11"], {"base": 2}) == 3 and pool.map(abs, []) == []
        with pytest.raises(ZeroDivisionError) as raised:
            pool.map(inverse, [1, 0])
        assert "return 1 / number" in str(raised.value.__cause__)
    with pytest.raises(ValueError, match="not running"):
        pool.map(abs, [1])


def test_a_closed_pool_finishes_its_work_and_its_callbacks(on_cluster, tmp_path):
    pool, values, errors = Pool(2), [], []
    held = pool.apply_async(until, [(tmp_path / "go").exists], callback=values.append)
    pool.map_async(inverse, [0, 0, 1], callback=values.append, error_callback=errors.append)
    with pytest.raises(multiprocessing.TimeoutError):
        held.get(0.01)
    pool.close()
    (tmp_path / "go").touch()
    pool.join()
    assert values == [True] and held.successful()
    assert [type(error.underlying) for error in errors] == [ZeroDivisionError]


def test_a_terminated_pool_fails_what_was_running(on_cluster, tmp_path):
    with Pool(1) as pool:
        held = pool.apply_async(until, [(tmp_path / "never").exists])
    pool.join()
    with pytest.raises(upwell.exceptions.RayActorError):
        held.get()


def test_a_pool_replaces_its_processes_if_asked(on_cluster):
    with Pool(2, maxtasksperchild=1) as pool:
        assert len({pool.apply(os.getpid) for _ in range(5)}) == 5


def test_a_pools_process_is_initialised_again_after_its_node_is_killed(own_cluster):
    own_cluster.up(4, 1)
    upwell.init(own_cluster.address)
    with Pool(initializer=remember, initargs=[10]) as pool:
        results = pool.imap(add_remembered, range(40))
        first = [next(results) for _ in range(20)]
        kill_node_of(own_cluster, pool._actor_pool[0][0])
        assert first + list(results) == list(range(10, 50))


def test_an_executors_futures_are_real_ones(on_cluster):
    async def in_a_loop():
        return await asyncio.get_running_loop().run_in_executor(executor, inverse, 4)

    with Executor() as executor:
        futures = [executor.submit(pow, upwell.put(2), exp=power) for power in range(40)]
        assert sum(future.result() for future in concurrent.futures.as_completed(futures)) == 2**40 - 1
        assert list(executor.map(pow, range(9), [2] * 9, chunksize=4)) == [n * n for n in range(9)]
        assert isinstance(executor.submit(inverse, 0).exception(), ZeroDivisionError)
        assert isinstance(executor.submit(id, threading.Lock()).exception(), TypeError)
        assert asyncio.run(in_a_loop()) == 0.25
    with pytest.raises(RuntimeError, match="after shutdown"):
        executor.submit(abs, 1)


def test_a_cancelled_future_never_runs(on_cluster, tmp_path):
    executor = Executor(1)
    running, waiting = executor.submit(until, (tmp_path / "go").exists), executor.submit((tmp_path / "ran").touch)
    executor.shutdown(wait=False, cancel_futures=True)
    (tmp_path / "go").touch()
    executor.shutdown()
    assert running.result(0) and waiting.cancelled() and not (tmp_path / "ran").exists()


def test_tasks_that_hold_every_core_can_each_use_an_executor(on_cluster):
    @upwell.remote
    def outer():
        with Executor(1) as executor:
            return list(executor.map(lambda number: time.sleep(0.02) or 1 / number, [1, 2, 4]))

    count = 2 * int(upwell.cluster_resources()["CPU"])
    assert upwell.get([outer.remote() for _ in range(count)]) == [[1, 0.5, 0.25]] * count


def test_an_executor_loses_no_call_when_a_node_is_killed(own_cluster, tmp_path):
    own_cluster.up(4, 1)
    upwell.init(own_cluster.address)
    with Executor() as executor:
        results = executor.map(lambda number: until((tmp_path / "go").exists) and number, range(50))
        kill_node_of(own_cluster, Counter.remote())
        (tmp_path / "go").touch()
        assert list(results) == list(range(50))


def test_an_executor_is_a_scheduler_for_dask(on_cluster):
    pids = dask.delayed(set)([dask.delayed(os.getpid, pure=False)() for _ in range(30)])
    total = dask.delayed(sum)([dask.delayed(inverse)(2**power) for power in range(4)])
    with Executor() as executor:
        pids, total = dask.compute(pids, total, scheduler=executor)
    assert total == 1.875 and os.getpid() not in pids


def test_joblib_runs_its_calls_on_the_cluster(on_cluster):
    register_ray()
    large = np.arange(100_000)
    with joblib.parallel_backend("ray"), joblib.Parallel() as parallel:
        assert joblib.effective_n_jobs(-1) == upwell.cluster_resources()["CPU"]
        assert os.getpid() not in parallel(joblib.delayed(os.getpid)() for _ in range(20))
        with pytest.raises(ZeroDivisionError):
            parallel(joblib.delayed(inverse)(number) for number in range(20))
        for _ in range(2):
            large += 1
            assert parallel(joblib.delayed(np.take)(large, place) for place in range(20)) == list(large[:20])


def test_a_batch_that_outlives_a_failed_call_is_not_counted_in_joblibs_next(on_cluster, tmp_path, monkeypatch):
    def reset_as_it_ends(parallel, reset=joblib.Parallel._reset_run_tracking):
        """joblib takes a batch for the present call's until a moment after this."""
        reset(parallel)
        (tmp_path / "reset").touch()
        until(lambda: len(ended) == 2)

    def submit(*args, submit=RayBackend.submit, **kwargs):
        future = submit(*args, **kwargs)
        future.add_done_callback(ended.append)
        return future

    def straggle():
        (tmp_path / "begun").touch()
        until((tmp_path / "reset").exists)

    def fail():
        until((tmp_path / "begun").exists)
        raise ZeroDivisionError

    ended = []
    monkeypatch.setattr(RayBackend, "submit", submit)
    register_ray()
    with joblib.parallel_backend("ray"), joblib.Parallel(2, batch_size=1) as parallel:
        with pytest.raises(ZeroDivisionError):
            parallel([joblib.delayed(straggle)(), joblib.delayed(fail)()])
        monkeypatch.setattr(joblib.Parallel, "_reset_run_tracking", reset_as_it_ends)
        assert parallel([joblib.delayed(abs)(-1), joblib.delayed(time.sleep)(0.3)]) == [1, None]


def test_the_calls_that_a_failure_left_undone_are_not_mixed_into_joblibs_next(on_cluster, tmp_path):
    def fail_once(path):
        until(path.exists)
        raise ZeroDivisionError

    def calls():
        yield joblib.delayed(fail_once)(tmp_path / "sliced")
        yield joblib.delayed(abs)(1)  # Its end makes joblib take the next two, and send only one.
        yield joblib.delayed(until)((tmp_path / "failed").exists)
        (tmp_path / "sliced").touch()
        yield joblib.delayed(abs)(3)

    register_ray()
    with joblib.parallel_backend("ray"), joblib.Parallel(2, batch_size=1, pre_dispatch=2) as parallel:
        with pytest.raises(ZeroDivisionError):
            parallel(calls())
        (tmp_path / "failed").touch()
        assert parallel([joblib.delayed(abs)(7)]) == [7]


def test_join_finishes_each_imap_whether_it_is_read_kept_or_dropped(on_cluster, tmp_path):
    def touch(name):
        (tmp_path / name).touch()
        return name

    def names(kind):
        return (f"{kind}{number}" for number in range(20))

    pool = Pool(2)
    kept, half_read = pool.imap(touch, names("kept")), pool.imap_unordered(touch, names("half"))
    first = next(half_read)
    pool.imap(touch, names("dropped"))
    pool.close()
    pool.join()
    assert len(list(tmp_path.iterdir())) == 60
    assert list(kept) == list(names("kept")) and {first, *half_read} == set(names("half"))


def test_an_input_that_fails_during_join_raises_for_its_reader(on_cluster):
    pool = Pool(1)
    values = pool.imap(abs, (1 // (5 - number) for number in range(10)))
    pool.close()
    pool.join()
    assert [next(values) for _ in range(5)] == [0, 0, 0, 0, 1]
    with pytest.raises(ZeroDivisionError):
        next(values)


def test_an_error_in_the_input_of_imap_comes_after_the_results_before_it(on_cluster):
    def numbers():
        yield from (-1, -2, -3)
        raise KeyError

    seen = []
    with Pool(2) as pool, pytest.raises(KeyError):
        seen.extend(pool.imap(abs, numbers()))
    assert seen == [1, 2, 3]


def test_one_parallel_may_run_inside_the_block_of_another(on_cluster):
    register_ray()
    calls = [joblib.delayed(abs)(-number) for number in range(3)]
    with joblib.parallel_config(backend="ray"), joblib.Parallel(2) as outer:
        assert [outer(calls), joblib.Parallel(2)(calls), outer(calls)] == [[0, 1, 2]] * 3


def test_a_chunk_of_imap_that_fails_whole_gives_an_error_for_each_of_its_calls(on_cluster):
    with Pool(1) as pool:
        results = pool.imap(lambda number: number or threading.Lock(), range(4), chunksize=3)
        assert [isinstance(it, Exception) for it in results] == [True, True, True, False]
