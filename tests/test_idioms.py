"""Less common spellings, which programs written for Ray use all the same."""

import functools
import os

import pytest

import upwell
from support import Counter, echo
from upwell import get, remote
from upwell.util.annotations import DeveloperAPI, PublicAPI

pytestmark = pytest.mark.usefixtures("engine")


def test_a_handles_id_is_the_one_that_its_actor_knows():
    counter = Counter.options(object_store_memory=10**8).remote()
    own = get(counter.__ray_call__.remote(lambda _: upwell.get_runtime_context().actor_id))
    assert counter._actor_id == counter._ray_actor_id == own
    assert upwell.ActorID(counter._actor_id.binary()) == own


def test_arguments_and_options_can_be_given_in_one_call():
    assert get(echo._remote(args=[(1, 2)], num_returns=2)) == [1, 2]
    counter = Counter._remote([5], num_cpus=0)
    assert get(counter.add._remote([2], {})) == 7
    with pytest.raises(NotImplementedError, match="bind"):
        echo.bind(1)


def test_a_library_can_find_what_was_decorated():
    assert Counter.__ray_metadata__.modified_class.__name__ == Counter.__ray_metadata__.class_name == "Counter"
    assert remote(num_cpus=2)(os.getcwd)._default_options == {"num_cpus": 2}
    assert echo._function(1) == 1
    assert echo._function_name == "support.echo"


def test_a_decorated_generator_method_streams():
    def traced(method):
        return functools.wraps(method)(lambda *args: method(*args))

    @remote
    class Source:
        @traced
        def count(self, limit):
            yield from range(limit)

    assert get(list(Source.remote().count.remote(3))) == [0, 1, 2]


def test_waiting_for_half_needs_no_rounding():
    refs = [echo.remote(each) for each in range(4)]
    assert len(upwell.wait(refs, num_returns=len(refs) / 2)[0]) == 2


def test_a_task_may_init_again_and_leave_the_block():
    @remote
    def nested():
        with upwell.init(ignore_reinit_error=True) as connection:
            assert connection["node_id"] == upwell.get_runtime_context().get_node_id()
        return get(echo.remote(upwell.get_runtime_context().get_resource_ids()["TPU"]))

    assert get(nested.remote()) == []


def test_marks_of_stability_leave_a_function_as_it_is():
    assert PublicAPI(len) is DeveloperAPI(len) is PublicAPI(stability="beta")(len) is len


def test_a_key_is_logged_once():
    key = object()
    assert [upwell.util.log_once(key) for _ in range(2)] == [True, False]
