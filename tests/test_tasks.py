"""Tasks: their arguments, results and retries."""

import dataclasses
import functools
import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy
import pytest

import upwell
from support import CPUS, attempt, crash, echo, once_exists, until
from upwell import ObjectRef, get, put, remote
from upwell.exceptions import WorkerCrashedError

pytestmark = pytest.mark.usefixtures("engine")


def test_every_kind_of_parameter_gets_its_argument():
    @remote
    def describe(a, /, b, *rest, self=None, c=3, **more):
        return a, b, rest, self, c, more

    assert get(describe.remote(1, 2)) == (1, 2, (), None, 3, {})
    ref = describe.remote(put(1), 2, put(3), self=4, c=put(5), d=put(6))
    assert get(ref) == (1, 2, (3,), 4, 5, {"d": 6})


def test_closures_lambdas_partials_and_local_classes_travel():
    @dataclasses.dataclass
    class Point:
        x: int

    offset = 10
    assert get(remote(lambda point: Point(point.x + offset)).remote(Point(1))) == Point(11)
    assert get(remote(functools.partial(pow, 2)).remote(5)) == 32
    assert get(remote(max).remote(1, 2)) == 2


def test_a_nested_ref_stays_a_ref_and_keeps_its_value_alive(tmp_path):
    @remote
    def read(nested, _gate):
        return type(nested["ref"]) is ObjectRef, get(nested["ref"])

    result = read.remote({"ref": put("kept")}, once_exists.remote(tmp_path / "go"))
    (tmp_path / "go").touch()
    assert get(result) == (True, "kept")


def test_a_returned_ref_is_not_flattened():
    inner = get(remote(lambda: echo.remote(7)).remote())
    assert isinstance(inner, ObjectRef)
    assert get(inner) == 7


def test_a_function_can_capture_a_ref():
    captured = put(5)
    assert get(remote(lambda: get(captured)).remote()) == 5


def test_arguments_are_snapshotted_at_submission(tmp_path):
    small, large = [1], numpy.zeros(100_000)
    gate = once_exists.remote(tmp_path / "go")
    ref = remote(lambda small, large, _gate: (small, large.sum())).remote(small, large, gate)
    small.append(2)
    large += 1
    (tmp_path / "go").touch()
    assert get(ref) == ([1], 0)


def test_large_arguments_mix_with_refs():
    combine = remote(lambda a, blob, nested, b: (a, len(blob), get(nested[0]), b))
    assert get(combine.remote(put(1), bytes(1 << 20), [put(2)], b=put(3))) == (1, 1 << 20, 2, 3)


def test_num_returns_shapes_the_refs(tmp_path):
    assert get(echo.options(num_returns=3).remote("abc")) == ["a", "b", "c"]
    assert get(echo.options(num_returns=1).remote((1, 2))) == (1, 2)
    assert remote(num_returns=0)(lambda path: path.touch()).remote(tmp_path / "ran") is None
    until((tmp_path / "ran").exists)


def test_a_generator_fills_a_fixed_number_of_returns():
    @remote(num_returns=2)
    def pair():
        yield from (1, 2)

    assert get(pair.remote()) == [1, 2]


def test_the_wrong_number_of_results_fails_every_ref():
    for ref in echo.options(num_returns=2).remote((1, 2, 3)):
        with pytest.raises(ValueError, match="returned 3 values, but num_returns=2"):
            get(ref)


def test_a_tree_of_blocked_tasks_far_larger_than_the_cluster_finishes():
    @remote
    def size(depth):
        return 1 + sum(get([size.remote(depth - 1) for _ in range(2)] if depth else []))

    assert get(size.remote(6)) == 127


def test_a_long_chain_of_blocked_tasks_finishes():
    @remote
    def descend(depth):
        return get(descend.remote(depth - 1)) + 1 if depth else 0

    assert get(descend.remote(100)) == 100


def test_a_long_chain_of_dependencies_finishes():
    step, ref = remote(lambda n: n + 1), put(0)
    for _ in range(300):
        ref = step.remote(ref)
    assert get(ref) == 300


def test_a_redefined_function_runs_its_new_body():
    for version in range(3):

        @remote
        def current(version=version):
            return version

        assert get(current.remote()) == version


def test_a_driver_may_use_several_threads():
    with ThreadPoolExecutor(8) as threads:
        assert list(threads.map(lambda n: get(echo.remote(n)), range(400))) == list(range(400))


def test_a_task_may_use_several_threads():
    @remote
    def fan_out():
        with ThreadPoolExecutor(4) as threads:
            return list(threads.map(lambda n: get(echo.options(num_cpus=0).remote(n)), range(20)))

    assert get(fan_out.remote()) == list(range(20))


def test_a_batch_can_be_read_inside_and_after():
    with upwell.batch():
        refs = [echo.remote(n) for n in range(500)]
        with upwell.batch():
            assert get(echo.remote(put("inside"))) == "inside"
    assert get(refs) == list(range(500))


def test_remote_many_zips_its_iterables_as_map_does():
    combine = remote(lambda a, b, scale: (a + b) * scale)
    assert get(combine.remote_many([1, put(2)], [10, 20], scale=2)) == [22, 44]
    assert echo.remote_many([]) == []
    with pytest.raises(ValueError, match="shorter"):
        combine.remote_many([1, 2], [1], scale=1)


def test_deterministic_tasks_give_the_same_answers():
    leaf = remote(deterministic=True)(lambda n: numpy.full(50_000, n))
    root = remote(deterministic=True)(lambda: sum(int(part[0]) for part in get(leaf.remote_many(range(10)))))
    assert get(root.remote()) == 45


def test_a_crashed_task_is_retried(tmp_path):
    flaky = remote(lambda path: crash() if attempt(path) < 3 else "done")
    assert get(flaky.remote(tmp_path / "attempts")) == "done"


@pytest.mark.parametrize(("options", "attempts"), [({}, 4), ({"max_retries": 0}, 1), ({"max_retries": 1}, 2)])
def test_a_task_that_always_crashes_fails_by_name(tmp_path, options, attempts):
    @remote(**options)
    def doomed(path):
        attempt(path)
        crash()

    with pytest.raises(WorkerCrashedError, match="doomed"):
        get(doomed.remote(tmp_path / "attempts"))
    assert len((tmp_path / "attempts").read_text()) == attempts


def test_workers_draw_different_random_numbers(tmp_path):
    @remote
    def draw(directory):
        (directory / str(os.getpid())).touch()
        until(lambda: len(list(directory.iterdir())) >= 2)
        return random.random(), numpy.random.random()

    first, second = get([draw.remote(tmp_path) for _ in range(2)])
    assert first[0] != second[0]
    assert first[1] != second[1]


def test_a_task_knows_its_context():
    @remote(num_cpus=0.5, name="renamed")
    def context():
        here = upwell.get_runtime_context()
        return here.namespace, here.get_task_name(), here.get_actor_id(), here.get_assigned_resources()

    driver = upwell.get_runtime_context()
    assert get(context.remote()) == (driver.namespace, "renamed", None, {"CPU": 0.5})
    assert driver.get_task_id() is None
    assert get(remote(os.getcwd).remote()) == os.getcwd()


def test_an_unpicklable_argument_is_refused_and_harms_nothing():
    with pytest.raises(TypeError, match="an argument of echo"):
        echo.remote([put(1), threading.Lock()])
    assert get([echo.remote(n) for n in range(CPUS)]) == list(range(CPUS))


def test_an_unpicklable_closure_is_refused_by_name():
    lock = threading.Lock()

    @remote
    def guarded():
        return lock.locked()

    with pytest.raises(TypeError, match="guarded"):
        guarded.remote()
