"""A pickle is not trusted blindly: an actor comes back exactly, by a checkpoint if one can be, and else by a replay."""

import collections
import ctypes
import importlib
import random
import sqlite3
import subprocess
import sys
import sysconfig
import threading

import numpy as np
import pytest

from recovery.twins import (  # noqa: F401
    as_a_script,
    assert_checkpointed_exactly,
    assert_same_as_twin,
    replies_of,
    warnings,
)

pytestmark = pytest.mark.usefixtures("as_a_script")


class Holder:
    def __init__(self, kind, *args):
        self.held = kind(*args)

    def step(self):
        return self.held.step()


class Counts:
    count = 0

    def step(self):
        self.count += 1
        return self.count


class DropsItsCount(Counts):
    def __getstate__(self):
        return {}


class StartsOver(Counts):
    def __reduce__(self):
        return StartsOver, ()


class ComesFromAFactory(Counts):
    def __reduce__(self):
        return (lambda: ComesFromAFactory()), ()


class FailsToLoad(Counts):
    def __init__(self):
        self.count = 0

    def __setstate__(self, state):
        raise RuntimeError("never tried")


class NeedsArguments(Counts):
    def __new__(cls, _needed):
        return super().__new__(cls)


class RebuildsItsLock(Counts):
    def __init__(self):
        self.lock = threading.Lock()

    def __getstate__(self):
        return {name: value for name, value in vars(self).items() if name != "lock"}

    def __setstate__(self, state):
        vars(self).update(state, lock=threading.Lock())


class Reconnects(Counts):
    def __init__(self, path):
        self.path, self.connection = path, sqlite3.connect(path)

    def __getstate__(self):
        return {"path": self.path}

    def __setstate__(self, state):
        self.__init__(state["path"])

    def step(self):
        return self.connection.execute("select ?", [super().step()]).fetchall()


class SavesItsPlace(Counts):
    def __init__(self):
        self.__setstate__({"place": 0})

    def __getstate__(self):
        return {"place": self.count}

    def __setstate__(self, state):
        self.numbers = (number for number in range(state["place"], 99))

    def step(self):
        return super().step(), next(self.numbers)


class Recent(collections.OrderedDict):
    def __init__(self, size):
        self.size = size

    def __setitem__(self, key, value):
        super().__setitem__(key, value)
        if len(self) > self.size:
            self.popitem(last=False)

    def step(self):
        self[max(self, default=0) + 1] = None
        return list(self)


class Dice(Counts, random.Random):
    def step(self):
        return super().step(), self.random()


class Tagged(Counts, np.ndarray):
    pass


@pytest.mark.parametrize(
    "recipe",
    [
        (DropsItsCount,),
        (StartsOver,),
        (ComesFromAFactory,),
        (FailsToLoad,),
        (NeedsArguments, 1),
        (RebuildsItsLock,),
        (SavesItsPlace,),
        (Recent, 2),
        (Dice, 1),
        (Tagged, 0),
    ],
    ids=lambda recipe: recipe[0].__name__,
)
def test_what_a_class_does_about_pickling_loses_nothing(recipe):
    assert_checkpointed_exactly(Holder, *recipe)


@pytest.mark.parametrize("cls", [DropsItsCount, FailsToLoad, RebuildsItsLock, SavesItsPlace])
def test_nor_does_what_the_actors_own_class_does(cls):
    assert_checkpointed_exactly(cls)


def test_a_connection_is_left_to_the_hook_that_makes_it_again(tmp_path):
    assert_checkpointed_exactly(Holder, Reconnects, tmp_path / "base")


class RewindsItsGenerator:
    def __init__(self):
        self.numbers = (number for number in range(99))

    def __getstate__(self):
        return {"numbers": None}

    def __setstate__(self, _state):
        self.__init__()

    def step(self):
        return next(self.numbers)


class ForgetsToRebuild(SavesItsPlace):
    def __init__(self):
        super().__setstate__({"place": 0})

    def __setstate__(self, state):
        self.numbers = None


class CountsInC:
    def __init__(self):
        self.counts = (ctypes.c_int * 3)()

    def step(self):
        self.counts[0] += 1
        return self.counts[0]


def test_a_class_that_would_not_load_is_found_out_in_time():
    assert_same_as_twin(CountsInC)
    assert "c_int_Array_3 does not load" in warnings()[0]


class HasABrokenFactory(Counts):
    def __reduce__(self):
        return int, ("not a number",)


@pytest.mark.parametrize(
    ("kind", "reason"),
    [
        (RewindsItsGenerator, "leaves it out"),
        (ForgetsToRebuild, "without its numbers"),
        (HasABrokenFactory, "not load"),
    ],
)
def test_an_actor_whose_pickle_would_not_do_is_replayed_and_says_so(kind, reason):
    assert_same_as_twin(Holder, kind)
    (warning,) = warnings()
    assert all(word in warning for word in ("Holder", kind.__name__, reason, "__upwell_save__"))


WORLD = """
#include <Python.h>
static long steps;
long step_world(void) { return ++steps; }
static PyObject *call_step(PyObject *self, PyObject *none) { return PyLong_FromLong(step_world()); }
static PyMethodDef methods[] = {{"step", call_step, METH_NOARGS}, {NULL}};
static PyModuleDef module = {PyModuleDef_HEAD_INIT, "world", NULL, -1, methods};
PyObject *PyInit_world(void) { return PyModule_Create(&module); }
"""
ROBOTS = """
import world as p

class Robot:
    def step(self):
        return p.step()

class Bystander:
    p = 0

    def step(self):
        self.p += 1
        return self.p
"""


@pytest.fixture(scope="module")
def robots(tmp_path_factory):
    """A module whose simulator, like PyBullet, keeps its world in C."""
    folder = tmp_path_factory.mktemp("native")
    (folder / "robots.py").write_text(ROBOTS)
    flags = "-shared", "-fPIC", f"-I{sysconfig.get_paths()['include']}"
    subprocess.run(["cc", *flags, "-o", folder / "world.so", "-xc", "-"], input=WORLD, text=True, check=True)
    with pytest.MonkeyPatch.context() as patch:
        patch.syspath_prepend(folder)
        yield importlib.import_module("robots")
    del sys.modules["robots"], sys.modules["world"]


@pytest.mark.parametrize("way", ["own class", "held object", "late import", "argument", "ctypes"])
def test_an_actor_with_a_world_in_c_is_replayed_and_says_so(robots, way):
    path = robots.p.__file__

    class Importer:
        def step(self):
            import world

            return world.step()

    class Loader:
        def step(self):
            return ctypes.CDLL(path).step_world()

    class Runner:
        def __init__(self, function):
            function(None)

        def step(self):
            return sys.modules["world"].step() - 1

    recipes = {
        "argument": [Runner, robots.Robot.step],
        "own class": [robots.Robot],
        "held object": [Holder, robots.Robot],
        "late import": [Importer],
    }
    assert replies_of(*recipes.get(way, [Loader]), is_killed=True) == [1, 2, 3]
    (warning,) = warnings()
    assert f"__upwell_stateless__ = ['{'ctypes' if way == 'ctypes' else 'world'}']" in warning
    assert "is not recorded" not in warning


def test_its_neighbours_and_those_that_take_the_cure_are_checkpointed(robots):
    class Vouches(robots.Robot):
        __upwell_stateless__ = ("world",)

    class SavesItself(robots.Robot):
        steps = 0

        def step(self):
            self.steps = super().step()
            return self.steps

        def __upwell_save__(self):
            return self.steps

        def __upwell_restore__(self, steps):
            for _ in range(steps):
                self.step()

    assert replies_of(Vouches, is_killed=True) == [1, 1, 1]
    assert_checkpointed_exactly(robots.Bystander)
    assert_checkpointed_exactly(SavesItself)


class Trainer:
    def __init__(self):
        import torch

        torch.manual_seed(0)
        torch.backends.cudnn.benchmark = True
        self.is_tuned = lambda: torch.backends.cudnn.benchmark

        class Decaying(torch.optim.SGD):
            steps = 0

        self.model = torch.nn.Sequential(torch.nn.Linear(2, 3), torch.nn.Dropout(), torch.nn.Linear(3, 1))
        self.optimizer = Decaying(self.model.parameters(), lr=0.1, momentum=0.9)
        self.schedule = torch.optim.lr_scheduler.StepLR(self.optimizer, 1, 0.5)
        self.model[2].bias.register_hook(lambda gradient: gradient * 2)
        self.weights, self.inputs = self.model[0].weight.detach().numpy(), np.ones((4, 2), np.float32)
        self.batch, self.loss = torch.from_numpy(self.inputs), torch.zeros(())

    def step(self):
        self.inputs += 1
        self.optimizer.zero_grad()
        last, self.loss = self.loss.item(), self.model(self.batch).square().mean()
        self.loss.backward()
        self.optimizer.step(), self.schedule.step()
        self.optimizer.steps += 1
        return last, self.weights.tolist(), self.optimizer.steps, self.is_tuned()


class Analyst:
    def __init__(self):
        import pandas
        import sklearn.linear_model

        self.table, self.model = pandas.DataFrame({"x": [1.0, 2.0]}), sklearn.linear_model.SGDRegressor(random_state=0)
        self.table["y"], self.before = self.table.x * 2, self.table.x

    def step(self):
        self.table.loc[0, "x"] += 1
        return self.model.partial_fit(self.table[["x"]], self.table.y).coef_.tolist(), self.before.tolist()


class Functional:
    def __init__(self):
        import jax

        jax.config.update("jax_enable_x64", True)
        self.key, self.weights, self.add = jax.random.key(0), jax.numpy.zeros(2), jax.jit(lambda a, b: a + b)

    def step(self):
        import jax

        self.key, key = jax.random.split(self.key)
        self.weights = self.add(self.weights, jax.random.normal(key, (2,)))
        return self.weights.tolist()


class Player:
    def __init__(self):
        import gymnasium

        gymnasium.register("Mine-v0", lambda: gymnasium.make("Pendulum-v1").unwrapped)
        self.environments = [gymnasium.make(name) for name in ("CartPole-v1", "Hopper-v5")]
        for environment in self.environments:
            environment.reset(seed=0), environment.action_space.seed(0)
        hopper = self.environments[1].unwrapped
        self.angles, self.gravity = hopper.data.qpos[2:], hopper.model.opt.gravity

    def step(self):
        import gymnasium

        self.gravity[2] += 1
        seen = [each.step(each.action_space.sample())[0].tolist() for each in self.environments]
        return seen, self.angles.tolist(), gymnasium.make("Mine-v0").reset(seed=1)[0].tolist()


@pytest.mark.parametrize("cls", [Trainer, Analyst, Functional, Player])
def test_the_common_libraries_stay_on_checkpoints(cls):
    assert_checkpointed_exactly(cls)
