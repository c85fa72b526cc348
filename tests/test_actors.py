"""Actors: their calls, handles, lifetimes and names."""

import os
import sys

import pytest

import upwell
from support import CPUS, Counter, Doubler, echo, is_running, kill_process_of, once_exists, until
from upwell import get, get_actor, kill, put, remote
from upwell.actor import ActorHandle, exit_actor
from upwell.exceptions import ActorDiedError, RayActorError

pytestmark = pytest.mark.usefixtures("engine")


def test_calls_take_effect_in_order():
    counter = Counter.remote(put(10))
    assert isinstance(counter, ActorHandle)
    assert get([counter.add.remote() for _ in range(200)]) == list(range(11, 211))
    assert get(counter.add.remote_many([1, put(2)])) == [211, 213]


def test_a_call_that_awaits_its_argument_holds_back_only_its_own_caller(tmp_path):
    counter = Counter.remote()
    first = counter.add.remote(once_exists.remote(tmp_path / "go", 100))
    second = counter.add.remote(10)
    assert get(remote(lambda counter: get(counter.add.remote(1))).remote(counter)) == 1
    (tmp_path / "go").touch()
    assert get([first, second]) == [101, 111]


def test_every_kind_of_method_can_be_called():
    class Base:
        def inherited(self):
            return "inherited"

    @remote
    class Varied(Base):
        LIMIT = 5

        @staticmethod
        def static(value):
            return value

        @classmethod
        def named(cls):
            return cls.__name__

        def _private(self):
            return super().inherited()

        def __len__(self):
            return 3

        @upwell.method(num_returns=2)
        def pair(self):
            return 1, 2

    actor = Varied.remote()
    refs = [actor.inherited.remote(), actor.static.remote(1), actor.named.remote(), actor._private.remote()]
    assert get(refs) == ["inherited", 1, "Varied", "inherited"]
    assert get(actor.__len__.remote()) == 3
    assert get(actor.pair.remote()) == [1, 2]
    assert get(actor.pair.options(num_returns=1).remote()) == (1, 2)
    assert get(actor.__ray_ready__.remote())
    assert get(actor.__ray_call__.remote(lambda self, n: self.LIMIT + n, 1)) == Varied.LIMIT + 1


def test_a_handle_refuses_what_its_actor_could_not_do():
    counter = get(echo.remote(Counter.remote()))
    with pytest.raises(AttributeError, match="subtract"):
        counter.subtract.remote()
    with pytest.raises(TypeError, match="too many"):
        counter.add.remote(1, 2)
    with pytest.raises(TypeError, match=r"add\.remote"):
        counter.add()
    assert get(counter.add.remote()) == 1


def test_an_actor_survives_an_error_in_a_call_or_in_its_argument():
    counter = Counter.remote()
    with pytest.raises(TypeError):
        get(counter.add.remote("text"))
    with pytest.raises(ZeroDivisionError):
        get(counter.add.remote(remote(lambda: 1 / 0).remote()))
    assert get(counter.add.remote()) == 1


def test_a_failed_constructor_is_the_reason_for_every_failed_call():
    @remote
    class Stillborn:
        def __init__(self):
            raise ValueError("no good")

    with pytest.raises(ActorDiedError, match="no good"):
        get(Stillborn.remote().__ray_ready__.remote())
    with pytest.raises(ActorDiedError, match="ZeroDivisionError"):
        get(Counter.remote(remote(lambda: 1 / 0).remote()).add.remote())


def test_handles_are_equal_however_they_travelled():
    counter = Counter.remote()
    assert {counter, get(put(counter)), get(echo.remote(counter))} == {counter}
    assert counter != Counter.remote()


def test_an_actor_outlives_the_task_that_made_it():
    counter = get(remote(lambda: Counter.remote(5)).remote())
    assert get(counter.add.remote()) == 6


def test_an_actor_ends_after_its_last_handle_and_its_queued_calls(tmp_path):
    counter = Counter.remote()
    pid = get(counter.pid.remote())
    last = counter.add.remote(once_exists.remote(tmp_path / "go", 3))
    del counter
    (tmp_path / "go").touch()
    assert get(last) == 3
    del last
    until(lambda: not is_running(pid))


def test_an_unpicklable_actor_that_was_given_its_own_handle_ends_unless_it_kept_it(tmp_path):
    @remote
    class Unsaveable:
        def __init__(self):
            self.obstacle = (_ for _ in ())

        def meet(self, me, keep):
            self.me = me if keep else None

        def pid(self, path):
            path.write_text(str(os.getpid()))

    keeper, forgetter = Unsaveable.options(name="keeper").remote(), Unsaveable.remote()
    get(keeper.meet.remote(keeper, True))
    get(forgetter.meet.remote(forgetter, False))
    kill_process_of(forgetter, tmp_path)
    get(forgetter.pid.remote(tmp_path / "pid"))
    del keeper, forgetter
    until(lambda: not is_running(int((tmp_path / "pid").read_text())))
    keeper = upwell.get_actor("keeper")
    get(keeper.meet.remote(None, False))
    upwell.kill(keeper)


def test_a_method_of_a_temporary_handle_works():
    assert get(Counter.remote(1).add.remote()) == 2


def test_actors_hold_no_cpu_by_default():
    counters = [Counter.remote() for _ in range(5 * CPUS)]
    assert get([echo.remote(counter.add.remote()) for counter in counters]) == [1] * len(counters)


def test_an_actor_can_hold_others_and_call_itself():
    @remote
    class Relay:
        def __init__(self):
            self.counter = Counter.remote()

        def add(self):
            return get(self.counter.add.remote())

        def add_later(self):
            return upwell.get_runtime_context().current_actor.add.remote()

    relay = Relay.remote()
    assert get(relay.add.remote()) == 1
    assert get(get(relay.add_later.remote())) == 2


def test_kill_fails_running_queued_and_later_calls(tmp_path):
    counter = Counter.remote()
    pid = get(counter.pid.remote())
    running = counter.__ray_call__.remote(lambda _self, path: path.touch() or until(lambda: False), tmp_path / "in")
    queued = counter.add.remote()
    until((tmp_path / "in").exists)
    kill(counter)
    kill(counter)
    for ref in (running, queued, counter.add.remote()):
        with pytest.raises(RayActorError):
            get(ref)
    until(lambda: not is_running(pid))


def test_a_method_of_an_imported_class_can_call_its_base_s():
    assert get(Doubler.remote().add.remote(2)) == 4


def test_an_actor_can_end_itself():
    counter = Counter.remote()
    for ref in (counter.__ray_call__.remote(lambda _self: exit_actor()), counter.add.remote()):
        with pytest.raises(ActorDiedError, match="exit_actor"):
            get(ref)


def test_an_actor_that_may_not_restart_dies_with_its_process():
    counter = Counter.options(max_restarts=0).remote()
    with pytest.raises(ActorDiedError):
        get(counter.__ray_call__.remote(lambda _self: sys.exit(1)))


def test_a_name_finds_its_actor_from_anywhere_in_its_namespace():
    counter = Counter.options(name="found").remote()
    assert get_actor("found") == counter
    assert get(remote(lambda: get(get_actor("found").add.remote())).remote()) == 1
    with pytest.raises(ValueError, match="found"):
        get_actor("found", namespace="elsewhere")
    other = Counter.options(name="found", namespace="elsewhere").remote()
    assert get_actor("found", namespace="elsewhere") == other != counter
    kill(other)


def test_a_taken_name_is_refused_before_the_constructor_runs(tmp_path):
    @remote
    class Marker:
        def __init__(self, path):
            path.touch()

    first = Marker.options(name="taken").remote(tmp_path / "first")
    with pytest.raises(ValueError, match="already taken"):
        Marker.options(name="taken").remote(tmp_path / "second")
    kill(first)
    get(Marker.options(name="taken").remote(tmp_path / "third").__ray_ready__.remote())
    assert not (tmp_path / "second").exists()


def test_racing_get_if_exists_agree_on_one_actor():
    create = remote(lambda: Counter.options(name="raced", get_if_exists=True, lifetime="detached").remote())
    (counter,) = set(get([create.remote() for _ in range(8)]))
    kill(counter)


def test_only_a_detached_actor_outlives_its_handles():
    get(Counter.options(name="detached", lifetime="detached").remote().add.remote())
    pid = get(Counter.options(name="attached").remote().pid.remote())
    until(lambda: not is_running(pid))
    assert get(get_actor("detached").add.remote()) == 2
    kill(get_actor("detached"))


def test_each_actor_has_a_process_and_an_identity():
    def identify(_self):
        context = upwell.get_runtime_context()
        return os.getpid(), context.get_actor_id(), context.get_actor_name()

    actors = [Counter.options(name="identified").remote(), Counter.remote()]
    pids, ids, names = zip(*get([actor.__ray_call__.remote(identify) for actor in actors]), strict=True)
    assert len(set(pids)) == len(set(ids)) == 2
    assert names == ("identified", "")


def test_a_field_does_not_hide_the_method_of_the_same_name():
    @remote
    class Robot:
        def __init__(self):
            self.position, self.unit, self.step = 3, "field", self.position

        def position(self):
            return self.position

        def step(self):
            return "step"

        @staticmethod
        def unit():
            return "metre"

    robot = Robot.remote()
    assert get([robot.position.remote(), robot.step.remote(), robot.unit.remote()]) == [3, "step", "metre"]
    assert {"position", "unit", "remote", "options"} <= set(dir(Robot))


def test_a_handle_that_a_driver_looked_up_does_not_keep_its_actor_alive():
    original = Counter.options(name="weakly held").remote()
    found = get_actor("weakly held")
    pid = get(found.pid.remote())
    assert get(remote(lambda it: get(it.add.remote())).remote(found)) == 1
    last = found.add.remote()
    del original
    assert get(last) == 2
    until(lambda: not is_running(pid))
    with pytest.raises(ActorDiedError):
        get(found.add.remote())
    until(lambda: "weakly held" not in upwell.util.list_named_actors())


def test_making_an_actor_asks_nothing_of_the_attributes_of_its_class():
    class Settings:
        def __getattr__(self, name):
            raise KeyError(name) if name == "__func__" else AttributeError(name)

    @upwell.remote
    class Stepper:
        settings = Settings()

        def step(self):
            return 1

    assert upwell.get(Stepper.remote().step.remote()) == 1
