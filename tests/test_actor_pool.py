"""`util.ActorPool`."""

import pytest

from support import Counter, echo, once_exists
from upwell.util import ActorPool

pytestmark = pytest.mark.usefixtures("engine")


def double(actor, value):
    return actor.__ray_call__.remote(lambda _self, value: 2 * value, value)


def test_a_pool_maps_over_more_values_than_it_has_actors():
    pool = ActorPool([Counter.remote() for _ in range(2)])
    assert list(pool.map(double, range(7))) == list(range(0, 14, 2))
    assert sorted(pool.map_unordered(double, range(7))) == list(range(0, 14, 2))
    with pytest.raises(StopIteration):
        pool.get_next()


def test_a_pool_gives_results_in_order_or_as_they_come(tmp_path):
    pool = ActorPool([Counter.remote() for _ in range(2)])
    pool.submit(double, once_exists.remote(tmp_path / "go", 1))
    pool.submit(double, 2)
    assert not pool.has_free()
    with pytest.raises(TimeoutError):
        pool.get_next(timeout=0.01)
    assert pool.get_next_unordered() == 4
    (tmp_path / "go").touch()
    assert pool.get_next() == 2
    assert not pool.has_next()


def test_a_pool_lends_and_takes_actors():
    pool = ActorPool([Counter.remote()])
    actor = pool.pop_idle()
    assert pool.pop_idle() is None
    pool.submit(double, 3)
    pool.push(actor)
    with pytest.raises(ValueError, match="already belongs"):
        pool.push(actor)
    assert pool.get_next() == 6


def test_a_pool_takes_calls_with_several_results(tmp_path):
    pool = ActorPool([Counter.remote(), Counter.remote()])
    pool.submit(lambda actor, value: actor.add.remote(value), once_exists.remote(tmp_path / "go", 1))
    pool.submit(lambda actor, value: [actor.add.remote(value), actor.add.remote(value)], 2)
    assert pool.get_next_unordered() == [2, 4]
    (tmp_path / "go").touch()
    assert list(pool.map(lambda actor, value: echo.remote(value), range(5))) == list(range(5))
