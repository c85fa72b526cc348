"""What comes back when a worker process dies."""

import collections
import dataclasses
import enum
import os
import random
import threading

import numpy
import pytest

import upwell
from support import Counter, attempt, crash, echo, kill_process_of
from upwell import get, put, remote
from upwell.exceptions import NondeterminismError

pytestmark = pytest.mark.usefixtures("engine")


@pytest.mark.parametrize(
    "options", [{}, {"deterministic": True}, {"checkpoint": "every_call"}, {"checkpoint": "pickle_every_call"}], ids=str
)
def test_an_actor_comes_back_with_each_call_applied_once(tmp_path, options):
    counter = Counter.options(**options).remote()
    get(counter.add.remote_many([1] * 20))
    with pytest.raises(TypeError):
        get(counter.add.remote("text"))
    kill_process_of(counter, tmp_path)
    assert get(counter.add.remote()) == 21


def test_kill_can_allow_a_restart():
    counter = Counter.remote()
    get(counter.add.remote())
    upwell.kill(counter, no_restart=False)
    assert get(counter.add.remote()) == 2


def test_a_checkpoint_holds_writable_arrays_refs_and_handles(tmp_path):
    @remote(checkpoint="pickle")
    class Holder:
        def __init__(self, path):
            attempt(path)
            self.weights, self.ref, self.counter = numpy.zeros(200_000), put("kept"), Counter.remote()

        def step(self):
            self.weights += 1
            return self.weights[0], get(self.ref), get(self.counter.add.remote())

    holder = Holder.remote(tmp_path / "constructed")
    assert get(holder.step.remote()) == (1, "kept", 1)
    kill_process_of(holder, tmp_path)
    assert get(holder.step.remote()) == (2, "kept", 2)
    assert (tmp_path / "constructed").read_text() == "."


def test_arrays_that_shared_memory_still_do_after_each_recovery(tmp_path):
    class Policy:
        def __init__(self):
            self.parameters, hidden = numpy.zeros(12), numpy.zeros(6, numpy.int16)
            self.layer = self.parameters[2:10].reshape(2, 4).T
            self.backwards = self.parameters[::-3]
            self.read_only = numpy.broadcast_to(self.parameters[3:4], (2,))
            self.overlapping, self.apart = [hidden[:3], hidden[2:5].view(numpy.uint8)], hidden[5:]

        def learn(self):
            self.parameters += numpy.arange(12)
            self.layer[0] *= 2
            self.overlapping[0] += 1
            arrays = self.parameters, self.layer, self.backwards, self.read_only, *self.overlapping, self.apart
            return [(array.tolist(), array.flags.writeable) for array in arrays]

    policy, twin = remote(checkpoint="pickle_every_call")(Policy).remote(), Policy()
    for _ in range(3):
        assert get(policy.learn.remote()) == twin.learn()
        kill_process_of(policy, tmp_path)


def test_closures_that_shared_a_variable_and_views_of_a_dict_still_do_after_each_recovery(tmp_path):
    class Tally:
        def __init__(self):
            count = 0

            def add():
                nonlocal count
                count += 1

            self.add, self.read = add, lambda: count
            self.tables = {}, collections.OrderedDict()
            self.views = [view for table in self.tables for view in (table.keys(), table.values(), table.items())]

        def step(self):
            self.add()
            for table in self.tables:
                table[len(table)] = self.read()
            return self.read(), list(map(list, self.views))

    tally, twin = remote(checkpoint="pickle_every_call")(Tally).remote(), Tally()
    for _ in range(3):
        assert get(tally.step.remote()) == twin.step()
        kill_process_of(tally, tmp_path)


class Wrapper:
    def __init__(self, inner):
        self.inner = inner

    def __getattr__(self, name):
        return getattr(self.inner, name)


class SlottedWrapper(Wrapper):
    __slots__ = ("inner",)


class RefusalError(KeyError):
    def __init__(self, who, code):
        super().__init__(f"{who} said {code}")
        self.code = code


@pytest.mark.parametrize(
    ("make", "look"),
    [
        (lambda: Wrapper([1, 1]), lambda wrapper: wrapper.count(1)),
        (lambda: SlottedWrapper([1, 1]), lambda wrapper: wrapper.count(1)),
        (lambda: RefusalError("it", 7), lambda error: (repr(error), error.code)),
    ],
    ids=["wrapper", "wrapper with slots", "exception"],
)
def test_an_actor_comes_back_with_what_pickle_could_save_but_not_load(tmp_path, make, look):
    counter = Counter.options(checkpoint="pickle_every_call").remote()
    get(counter.__ray_call__.remote(lambda self: setattr(self, "kept", make())))
    kill_process_of(counter, tmp_path)
    assert get(counter.__ray_call__.remote(lambda self: look(self.kept))) == look(make())


def test_a_global_generator_that_an_actor_refers_to_is_still_the_global_one(tmp_path):
    class Gambler:
        def __init__(self):
            self.draw, self.generator = random.random, numpy.random.mtrand._rand

        def play(self, seed):
            random.seed(seed)
            numpy.random.seed(seed)
            return self.draw(), self.generator.random()

    gambler = remote(checkpoint="pickle_every_call")(Gambler).remote()
    before = get(gambler.play.remote(1))
    kill_process_of(gambler, tmp_path)
    assert get(gambler.play.remote(1)) == before


@pytest.mark.parametrize("picklable", [True, False])
def test_global_generators_draw_the_same_numbers_on_a_replay(tmp_path, picklable):
    @remote
    class Gambler:
        def __init__(self, picklable):
            self.obstacle = None if picklable else (_ for _ in ())
            self.drawn = [random.random()]

        def draw(self):
            self.drawn += [random.random(), numpy.random.random()]
            return self.drawn

    gambler = Gambler.remote(picklable)
    before = get(gambler.draw.remote())
    kill_process_of(gambler, tmp_path)
    after = get(gambler.draw.remote())
    assert after[:3] == before
    assert len(set(after)) == 5


def test_a_checkpoint_undoes_a_getstate_that_edits_the_instance():
    @remote(checkpoint="pickle_every_call")
    class Careless:
        def __init__(self):
            self.cache = "warm"

        def __getstate__(self):
            del self.__dict__["cache"]
            return self.__dict__

        def read(self):
            return self.cache

    actor = Careless.remote()
    assert get([actor.read.remote(), actor.read.remote()]) == ["warm", "warm"]


def test_an_actor_can_save_and_restore_itself(tmp_path):
    @remote(checkpoint="pickle_every_call")
    class Device:
        def __init__(self):
            self.lock, self.readings = threading.Lock(), []

        def read(self):
            with self.lock:
                self.readings.append(os.urandom(8))
            return self.readings

        def __upwell_save__(self):
            return self.readings

        def __upwell_restore__(self, readings):
            self.lock, self.readings = threading.Lock(), readings

    device = Device.remote()
    before = get(device.read.remote())
    kill_process_of(device, tmp_path)
    assert get(device.read.remote())[:1] == before


def test_a_mujoco_environment_comes_back_exactly(tmp_path):
    class Simulator:
        def __init__(self):
            import gymnasium

            self.nested = {"envs": [gymnasium.make("HalfCheetah-v5")]}
            self.nested["envs"][0].reset(seed=1)

        def run(self, seed):
            (env,) = self.nested["envs"]
            if seed == 2:
                env.reset()
            actions = numpy.random.default_rng(seed).uniform(-1, 1, (40, 6))
            return [env.step(action)[0].tobytes() for action in actions]

    simulator, twin = remote(checkpoint="pickle_every_call")(Simulator).remote(), Simulator()
    assert get(simulator.run.remote(0)) == twin.run(0)
    kill_process_of(simulator, tmp_path)
    assert get(simulator.run.remote_many([1, 2])) == [twin.run(1), twin.run(2)]


@pytest.mark.parametrize("deterministic", [False, True])
def test_a_rerun_task_does_not_repeat_its_calls(tmp_path, deterministic):
    relay = remote(lambda counter: get(counter.add.remote()))

    @remote(deterministic=deterministic)
    def rollout(counter, path):
        @remote
        class Local:
            def scale(self, n):
                return get(defined_here.remote(n))

        defined_here = remote(lambda n: 10 * n)
        steps = [get(Local.remote().scale.remote(1)), get(echo.remote({"a", "b", "c"})) == set("abc")]
        steps += [get(relay.remote(counter)), get(counter.add.remote(put(1)))]
        if attempt(path) == 1:
            crash()
        return [*steps, get(counter.add.remote())]

    assert get(rollout.remote(Counter.remote(), tmp_path / "attempts")) == [10, True, 1, 2, 3]


def test_a_rerun_task_knows_the_classes_that_it_defined_before(tmp_path):
    @remote(deterministic=True)
    def author(path):
        colour = enum.Enum("Colour", ["RED"])

        @dataclasses.dataclass
        class Point:
            shade: colour

        answer = get(echo.remote(Point(colour.RED)))
        return answer == Point(colour.RED) if attempt(path) > 1 else crash()

    assert get(author.remote(tmp_path / "attempts"))


def test_a_rerun_task_that_asks_something_else_raises_or_gets_a_new_answer(tmp_path):
    @remote
    def fickle(path):
        number = attempt(path)
        answers = get([remote(lambda: number).remote(), echo.remote(number)])
        return answers if number > 1 else crash()

    with pytest.raises(NondeterminismError, match="fickle was run again"):
        get(fickle.remote(tmp_path / "strict"))
    assert get(fickle.options(on_divergence="warn").remote(tmp_path / "attempts")) == [2, 2]


@pytest.mark.parametrize("is_child_declared", [False, True])
def test_a_false_claim_of_determinism_is_an_error(tmp_path, is_child_declared):
    @remote(deterministic=True)
    def liar(path):
        number = attempt(path)
        get(echo.options(deterministic=is_child_declared).remote(number))
        return number if number > 1 else crash()

    with pytest.raises(NondeterminismError, match="liar"):
        get(liar.remote(tmp_path / "attempts"))
