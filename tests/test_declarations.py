"""Mistakes that are caught before any cluster is needed."""

import pytest

import upwell
from support import Counter, echo
from upwell import remote


@pytest.fixture(autouse=True)
def _never_connects():
    yield
    assert not upwell.is_initialized()


@pytest.mark.parametrize(
    ("target", "options", "error"),
    [
        (echo, {"num_cpu": 1}, ValueError),
        (echo, {"max_restarts": 1}, ValueError),
        (echo, {"num_cpus": -1}, ValueError),
        (echo, {"num_cpus": 1e-9}, ValueError),
        (echo, {"num_cpus": "1"}, TypeError),
        (echo, {"num_returns": -1}, ValueError),
        (echo, {"max_retries": -2}, ValueError),
        (echo, {"resources": {"CPU": 1}}, ValueError),
        (echo, {"resources": {"memory": 1}}, ValueError),
        (echo, {"object_store_memory": 1}, ValueError),
        (echo, {"scheduling_strategy": "PACK"}, ValueError),
        (echo, {"num_returns": "streaming"}, ValueError),
        (echo, {"retry_exceptions": [1]}, ValueError),
        (echo, {"runtime_env": {"conda": ["torch"]}}, NotImplementedError),
        (Counter, {"num_returns": 2}, ValueError),
        (Counter, {"name": ""}, ValueError),
        (Counter, {"name": 1}, TypeError),
        (Counter, {"lifetime": "forever"}, ValueError),
        (Counter, {"max_concurrency": -1}, ValueError),
    ],
)
def test_a_bad_option_is_refused_by_name(target, options, error):
    with pytest.raises(error, match=next(iter(options))):
        target.options(**options)


def test_options_that_switch_nothing_on_are_accepted():
    echo.options(num_gpus=None, retry_exceptions=False, runtime_env={}, max_calls=0)
    Counter.options(max_concurrency=1, lifetime=None, max_restarts=-1, max_task_retries=-1)


@pytest.mark.parametrize(
    "call",
    [
        lambda: echo.remote(),
        lambda: echo.remote(1, 2),
        lambda: echo.remote(1, value=2),
        lambda: echo.remote(other=1),
        lambda: Counter.remote(1, 2),
        lambda: remote(type("Bare", (), {})).remote(1),
    ],
)
def test_a_wrong_signature_is_refused_at_the_caller(call):
    with pytest.raises(TypeError, match="argument"):
        call()


@pytest.mark.parametrize("target", [echo, Counter])
def test_a_direct_call_points_to_remote(target):
    with pytest.raises(TypeError, match=r"\.remote\(\)"):
        target(1)


@pytest.mark.parametrize("target", [1, echo, Counter])
def test_only_functions_and_classes_can_be_remote(target):
    with pytest.raises(TypeError, match="function or a class"):
        remote(target)


def test_an_actor_class_cannot_be_inherited_from():
    with pytest.raises(TypeError, match="Inherit from a plain class"):

        class Derived(Counter):
            pass


def test_an_async_task_is_refused():
    async def waiting():
        pass

    with pytest.raises(ValueError, match="async def"):
        remote(waiting)


def test_saving_without_restoring_is_refused():
    with pytest.raises(TypeError, match="__upwell_restore__"):
        remote(type("Half", (), {"__upwell_save__": lambda self: None}))


def test_get_if_exists_needs_a_name():
    with pytest.raises(ValueError, match="name"):
        Counter.options(get_if_exists=True).remote()


@pytest.mark.parametrize(
    ("keywords", "error", "mention"),
    [
        ({"num_cpu": 1}, RuntimeError, "num_cpu"),
        ({"num_cpus": -1}, ValueError, "num_cpus"),
        ({"address": "127.0.0.1:1", "num_cpus": 1}, ValueError, "existing cluster"),
        ({"address": "auto"}, ConnectionError, "UPWELL_ADDRESS"),
        ({"runtime_env": {"conda": ["torch"]}}, NotImplementedError, "conda"),
    ],
)
def test_init_refuses_what_it_cannot_honour(keywords, error, mention, monkeypatch, tmp_path):
    monkeypatch.setenv("UPWELL_HOME", str(tmp_path))
    with pytest.raises(error, match=mention):
        upwell.init(**keywords)
