"""Which version of a script's class each reader has. The classes here are local, so they travel by value too."""

import abc
import dataclasses
import enum
import os
import subprocess
import sys

import pytest

import upwell
from upwell._core import serialization
from upwell._native import digest


@pytest.fixture(scope="module", autouse=True)
def one_worker():
    upwell.init("local", num_cpus=1, object_store_memory=100 << 20)
    yield
    upwell.shutdown()


def new_config():
    class Config:
        rate, calls, seen, params = 1, 0, [], {"lr": 1}

    return Config


def in_actor(function, *first):
    class Host:
        def __init__(self, *first):
            self.first = first

        def call(self, *args):
            return function(*args)

    host = upwell.remote(num_cpus=0)(Host).remote(*first)
    return lambda *args: upwell.get(host.call.remote(*args))


def in_task(function):
    task = upwell.remote(function)
    return lambda *args: upwell.get(task.remote(*args))


def test_an_actor_sees_settings():
    config = new_config()
    call = in_actor(lambda it: config and (it.rate, it.params["lr"]))
    assert [call(config()) for config.rate in (1, 2, 1)] == [(1, 1), (2, 1), (1, 1)]
    assert [call(config()) for config.params["lr"] in (2, 3)] == [(1, 2), (1, 3)]


def test_a_task_takes_each_later_value():
    config = new_config()
    refs = [upwell.put(config()) for config.rate in (1, 2, 3)]
    assert in_task(lambda refs: [upwell.get(it).rate for it in refs])(refs) == [1, 2, 3]
    assert in_task(lambda refs: [it.rate for it in upwell.get(refs)])(refs) == [3, 3, 3]
    assert in_task(lambda refs: [upwell.get(it).rate for it in refs])(refs[::-1]) == [3, 3, 3]


def test_a_task_has_its_arguments_version_or_else_its_codes():
    config = new_config()
    old = upwell.put(config())
    config.rate = 2
    first, second = (in_task(lambda *_: config.rate) for _ in range(2))
    assert [first(), first(old), first()] == [2, 1, 2]
    config.rate = 3
    assert [second(), first(), second()] == [3, 2, 3]


def test_a_task_has_its_codes_version_after_another_tasks_argument():
    config = new_config()
    read = upwell.remote(num_cpus=0)(lambda *_: config.params["lr"])

    def trial():
        config.params["lr"] = 5
        return upwell.put(config())

    changed = in_task(trial)()
    assert [upwell.get(read.remote(*args)) for args in ((), (changed,), ())] == [1, 5, 1]


def test_a_method_shares_variables_with_each_function_that_names_its_class():
    def make():
        variables = {"__name__": "__main__"}
        exec("class Env:\n def scale(self): return SCALE\nSCALE = 0", variables)
        exec("def run(scale):\n global SCALE\n SCALE = scale\n return Env().scale()", variables)
        return variables["run"]

    run = make()
    first, second = in_task(run), in_task(lambda scale: run(scale))
    assert [first(1), second(2), first(3), second(4)] == [1, 2, 3, 4]


def test_results_change_no_readers_class():
    config = new_config()
    child = upwell.remote(num_cpus=0)(lambda rate: setattr(config, "rate", rate) or config())

    def parent():
        upwell.get(child.remote(7))
        first, config.rate = config.rate, 4
        upwell.get(child.remote(8))
        return first, config.rate

    assert in_task(parent)() == (1, 4)
    assert in_actor(lambda _: config.rate)(child.remote(9)) == 1
    upwell.get(child.remote(6))
    assert config.rate == 1


def test_an_actor_keeps_its_changes_beside_the_scripts():
    config = new_config()

    def note(it):
        config.calls += 1
        config.seen.append(it.rate)
        return config.calls, config.seen

    call = in_actor(note)
    assert [call(config()) for config.rate in (1, 2, 3)][-1] == (3, [1, 2, 3])


def test_an_actor_keeps_what_both_have_changed_and_warns():
    program = """if True:
        import upwell
        class Config:
            calls = 0
        @upwell.remote
        class Counter:
            def count(self, _):
                Config.calls += 1
                return Config.calls
        upwell.init("local", num_cpus=1)
        counter = Counter.remote()
        print([upwell.get(counter.count.remote(Config())) for Config.calls in (0, 10, 20)])
    """
    ended = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, check=True)
    assert ended.stdout == "[1, 2, 3]\n"
    assert ended.stderr.count("Config.calls has changed, and keeps its own") == 1


def test_an_old_value_does_not_rewind_an_actor():
    config = new_config()

    def scenario():
        old = upwell.put(config())
        config.rate += 1
        call = in_actor(lambda *_: config.rate)
        middle = upwell.put(config())
        config.rate += 1
        return [call(), call(old), call(config()), call(middle), call(old)]

    assert in_task(scenario)() == [2, 2, 3, 3, 3]
    assert scenario() == [2, 2, 3, 3, 3]


def test_a_relays_own_change_does_not_ride_on_the_scripts():
    config = new_config()

    class Peer:
        def relay(self, it):
            config.calls = 5
            return it

        def look(self, _):
            return config.rate, config.calls

    relay, reader = (upwell.remote(num_cpus=0)(Peer).remote() for _ in range(2))
    config.rate = 2
    assert upwell.get(reader.look.remote(relay.relay.remote(config()))) == (2, 0)


def test_a_class_that_an_actors_code_does_not_name_follows_each_call():
    config = new_config()

    def decay(it):
        type(it).rate -= 1
        return it.rate

    old, call = upwell.put(config()), in_actor(decay, config())
    config.rate = 64
    assert [call(config()), call(config()), call(old)] == [63, 63, 0]


def test_a_sentinel_stays_that_of_the_code_or_else_of_the_call():
    class Slot:
        EMPTY = object()

        def __init__(self):
            self.value = self.EMPTY

    assert in_actor(lambda it: it.value is it.EMPTY, Slot())(Slot())
    kept = Slot()
    assert in_actor(lambda _: kept.value is Slot.EMPTY)(Slot())


@pytest.mark.parametrize("flag", ["attribute", "global"])
def test_what_a_task_has_loaded_is_whole_or_gone(flag):
    variables = {"__name__": "__main__", "LOADED": False}
    body = {
        "attribute": "if not hasattr(Model, 'is_loaded'): Model.weights, Model.is_loaded = 5, True",
        "global": "if not LOADED: Model.table, LOADED = 5, True",
    }[flag]
    exec("class Model: weights, calls = None, 0", variables)
    result = "return getattr(Model, 'table', Model.weights)"
    exec(f"def predict(*_):\n global LOADED\n Model.calls += 1\n {body}\n {result}", variables)
    predict, model = in_task(variables["predict"]), variables["Model"]
    assert [predict(model()), predict(model()), predict(), predict(model()), predict()] == [5] * 5


def test_a_method_shares_a_dict_with_its_actor():
    cache = {}

    class Helper:
        def note(self):
            cache[len(cache)] = 1

    call = in_actor(lambda it: Helper and (it.note() or len(cache)))
    assert [call(Helper()) for cache["scripts"] in range(3)] == [1, 2, 3]


def test_dataclasses_enums_and_abstract_classes():
    class Kind(enum.Enum):
        A, B = 1, 2

    class Base(abc.ABC):
        @abc.abstractmethod
        def value(self): ...

    @dataclasses.dataclass
    class Data(Base):
        x: int = 1
        kind = Kind.A

        def value(self):
            return self.kind.value

    for call in in_actor, in_task:
        look = call(lambda it: (it == Data(), it.value()))
        assert [look(Data()) for Data.kind in Kind] == [(True, 1), (True, 2)]


def test_only_a_changed_class_has_a_stamp_and_no_digest_sees_it():
    config = new_config()
    first = serialization.dumps(config())
    assert serialization.dumps(config()) == first
    assert b"times" not in first
    last = [serialization.dumps(config()) for config.rate in (2, 1)][-1]
    assert b"times" in last
    assert digest(last) == digest(first)


def test_an_actor_follows_the_task_that_created_it_through_that_tasks_crash(tmp_path):
    config, flag = new_config(), str(tmp_path / "crashed")

    def train():
        call, seen = in_actor(lambda it: config and it.rate), []
        for config.rate in range(2, 8):
            seen.append(call(upwell.put(config())))
            with upwell.unrecorded(saves=False):
                if config.rate == 4 and not os.path.exists(flag):
                    os.mkdir(flag)
                    os.abort()
        return seen

    assert in_task(train)() == [2, 3, 4, 5, 6, 7]


@pytest.mark.parametrize("rows", [lambda: list(range(1 << 20)), lambda: bytearray(4 << 20)])
def test_much_that_a_hook_leaves_out_is_not_compared(rows):
    class Lazy:
        def __getstate__(self):
            return {}

    config = new_config()
    config.data = Lazy()
    config.data.rows = rows()
    first = serialization.dumps(config())
    config.data.rows[-1] = 1
    assert serialization.dumps(config()) == first
    config.data = Lazy()
    assert serialization.dumps(config()) != first
