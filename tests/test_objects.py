"""`put`, `get`, `wait` and refs."""

import copy
import pickle
import signal

import numpy
import pytest

from support import echo, once_exists
from upwell import ObjectRef, _native, batch, get, put, remote, wait
from upwell._core.serialization import loads
from upwell.exceptions import GetTimeoutError, ObjectExpiredError

pytestmark = pytest.mark.usefixtures("engine")


@pytest.mark.parametrize(
    "value", [None, b"", 2**100, "text", {"a": [1, (2.5, {3})]}, bytes(1 << 20), list(range(50_000))], ids=type
)
def test_a_value_comes_back_equal(value):
    assert get(put(value)) == value
    assert get(echo.remote(value)) == value


@pytest.mark.parametrize("size", [0, 10, 1_000_000])
def test_arrays_arrive_read_only_and_aligned(size):
    array = numpy.arange(size, dtype=float)
    _, back = get(put(("odd", array)))
    assert numpy.array_equal(back, array)
    assert not back.flags.writeable
    assert back.flags.aligned
    assert not get(remote(lambda array: array.flags.writeable).remote(array))


def test_arrays_keep_their_layout_and_type():
    base = numpy.arange(40_000).reshape(200, 200)
    arrays = [base.T, base[::2, ::3], base.astype("float16"), numpy.array([{}, None]), numpy.array(3)]
    for back, array in zip(get(echo.remote(arrays)), arrays, strict=True):
        assert back.dtype == array.dtype
        assert numpy.array_equal(back, array)


def test_a_large_array_is_read_in_place_and_outlives_its_ref():
    ref = put(numpy.ones(1 << 20))
    first, second = get(ref), get(ref)
    assert numpy.shares_memory(first, second)
    del ref, second
    for _ in range(8):
        get(put(numpy.zeros(1 << 20)))
    assert first.all()


def test_a_value_keeps_the_refs_inside_it_alive():
    outer = put([put(numpy.ones(100_000))])
    (inner,) = get(outer)
    del outer
    assert get(echo.remote(inner)).sum() == 100_000


def test_get_keeps_order_and_allows_repeats():
    a, b = put("a"), echo.remote("b")
    assert get([b, a, b]) == ["b", "a", "b"]
    assert get([]) == []


def test_get_times_out_and_can_be_tried_again(tmp_path):
    ref = once_exists.remote(tmp_path / "go", "late")
    for timeout in (0, 0.02):
        with pytest.raises(GetTimeoutError) as caught:
            get([put(1), ref], timeout=timeout)
        assert isinstance(caught.value, TimeoutError)
    (tmp_path / "go").touch()
    assert get(ref, timeout=float("inf")) == "late"
    assert get([ref, ref], timeout=0) == ["late", "late"]


def test_wait_keeps_the_order_given_and_never_returns_too_many(tmp_path):
    slow, a, b, c = once_exists.remote(tmp_path / "go"), put(1), put(2), put(3)
    assert wait([c, slow, a, b], num_returns=3) == ([c, a, b], [slow])
    assert wait([slow, b, a]) == ([b], [slow, a])
    assert wait([slow, a], num_returns=2, timeout=0.02) == ([a], [slow])
    assert wait([slow], timeout=0) == ([], [slow])
    assert wait([]) == ([], [])
    (tmp_path / "go").touch()
    assert wait([slow, a], num_returns=2) == ([slow, a], [])


def test_a_failed_task_counts_as_ready():
    failed = remote(lambda: 1 / 0).remote()
    assert wait([failed]) == ([failed], [])


@pytest.mark.parametrize(
    ("misuse", "error"),
    [
        (lambda ref: get((ref,)), ValueError),
        (lambda ref: get(1), ValueError),
        (lambda ref: get([ref, 1]), TypeError),
        (lambda ref: get(ref, timeout=-2), ValueError),
        (lambda ref: put(ref), TypeError),
        (lambda ref: put(n for n in ()), TypeError),
        (lambda ref: wait(ref), TypeError),
        (lambda ref: wait((ref,)), TypeError),
        (lambda ref: wait([1]), TypeError),
        (lambda ref: wait([ref, ref]), ValueError),
        (lambda ref: wait([ref], timeout=-1), ValueError),
        (lambda ref: wait([ref], num_returns=0), ValueError),
        (lambda ref: wait([ref], num_returns=2), ValueError),
        (lambda ref: ObjectRef.from_hex("nonsense"), ValueError),
    ],
)
def test_misuse_raises_what_it_does_in_ray(misuse, error):
    with pytest.raises(error):
        misuse(put(1))


def test_refs_are_equal_however_they_travelled():
    ref = put(1)
    twins = [get(echo.remote([ref]))[0], copy.deepcopy(ref), pickle.loads(pickle.dumps(ref))]
    assert {ref, ObjectRef.from_hex(ref.hex()), *twins} == {ref}
    assert ref != put(1)


def test_a_written_down_id_outlives_its_ref():
    written = echo.remote("kept").hex()
    assert get(ObjectRef.from_hex(written)) == "kept"


def test_an_id_that_was_never_issued_reads_as_expired():
    written = put(1).hex()
    with pytest.raises(ObjectExpiredError):
        get(ObjectRef.from_hex(written[:-4] + "7777"))


def test_an_id_of_a_node_that_never_existed_is_refused():
    with pytest.raises(ValueError, match="not an ID of this cluster"):
        ObjectRef.from_hex("7fffffff" + put(1).hex()[8:])


@pytest.mark.parametrize("index", ["ffffffff", "fffffffe", "fffffffd"], ids=["actor", "blob", "completion"])
def test_an_id_that_cannot_be_a_values_is_refused(index, tmp_path):
    pending = once_exists.remote(tmp_path / "go")
    with pytest.raises(ValueError, match="not the ID of a value"):
        ObjectRef.from_hex(pending.hex()[:-8] + index)
    (tmp_path / "go").touch()
    get(pending)


def test_a_handle_forged_from_a_pending_tasks_id_names_no_actor_and_harms_nothing(tmp_path):
    pending = once_exists.remote(tmp_path / "go")
    forged = pickle.loads(pickle.dumps(pending).replace(pending.hex().encode(), pending.hex()[:-8].encode() + b"f" * 8))
    del forged
    assert get(echo.remote("alive")) == "alive"
    (tmp_path / "go").touch()
    get(pending)


def test_more_results_than_a_shard_could_hold_are_refused():
    with pytest.raises(ValueError, match="results"):
        echo.options(num_returns=2**31).remote(1)


EDGES = [sign * (2**bits + offset) for bits in range(66) for offset in (-1, 0) for sign in (1, -1)]
SCALARS = [None, True, False, 0.5, -0.0, float("inf"), "", "é" * 100, "é" * 200, "\ud800", b"", b"x" * 255, b"x" * 256]


def test_simple_values_are_pickled_as_python_would():
    for value in [*EDGES, *SCALARS, (), (1,), ("a", None), (1, 2.0, b"c"), (1, 2, 3, 4), ((1,),), signal.SIGINT]:
        theirs = pickle.dumps(value, 5)
        ours = _native.pickle_simple(value) or theirs
        copies = [pickle.loads(ours), loads(ours), loads(theirs)]
        assert [repr(copy) for copy in copies] == 3 * [repr(value)]
        assert _native.digest(ours) == _native.digest(theirs)


def test_a_loop_of_waits_over_many_refs_yields_each_once_and_the_first_that_is_ready(tmp_path):
    with batch():
        held, refs = once_exists.remote(tmp_path / "go"), [echo.remote(number) for number in range(500)]
    pending, seen = [held, *refs], []
    while len(seen) < len(refs) // 2:
        (ready,), pending = wait(pending)
        seen.append(ready)
    (tmp_path / "go").touch()
    get([held, *refs])
    assert wait(pending) == ([held], pending[1:])
    assert sorted(get(seen + pending[1:])) == list(range(500))
