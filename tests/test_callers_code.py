"""A task runs the code that its caller would have run, and a value changes no class of its reader."""

import os
import subprocess
import sys
import textwrap

import pytest

PRELUDE = """
import importlib, importlib.util, multiprocessing, os, pathlib, shutil, sys
import upwell

def value_in(name):
    return importlib.import_module(name).VALUE

ask = upwell.remote(value_in)

@upwell.remote
def call(function, *args):
    return function(*args)

@upwell.remote(num_cpus=0)
class Host:
    def call(self, function, *args):
        return function(*args)

def start(**runtime_env):
    upwell.init("local", num_cpus=2, object_store_memory=100 << 20, runtime_env=runtime_env)

def agree(name, value):
    seen = upwell.get([*(ask.remote(name) for _ in range(4)), Host.remote().call.remote(value_in, name)])
    assert seen == [value] * 5, seen
"""
FILES = {
    "config.py": "VALUE = 'usual'",
    "moon/config.py": "VALUE = 'moon'",
    "plugins/greedy.py": "VALUE = 7\ndef act(): return VALUE",
    "plugins/games/cart.py": "def act(): return 8",
    "package/__init__.py": "VALUE = 1",
    "package/venv/__init__.py": "VALUE = 'inner'",
    "data/first.txt": "1",
    "data/second.txt": "2",
}
PROGRAMS = {
    "a path that changes before the driver has imported anything": """
        start()
        agree("config", "usual")
        sys.path.insert(0, "moon")
        agree("config", "moon")
        sys.path.pop(0)
        agree("config", "usual")
    """,
    "a module that the path no longer leads to": """
        import config
        start()
        sys.path.insert(0, "moon")
        agree("config", "usual")
    """,
    "a folder that was on the path only for an import": """
        start(working_dir=".")
        agree("config", "usual")
        sys.path.insert(0, "moon")
        import config
        sys.path.pop(0)
        agree("config", "moon")
    """,
    "a folder ahead of the working directory": """
        start(working_dir=".")
        sys.path.insert(0, "moon")
        agree("config", "moon")
    """,
    "namesakes that are loaded by their paths, and swapped": """
        start()
        modules = []
        for file in "config.py", "moon/config.py":
            spec = importlib.util.spec_from_file_location("settings", file)
            modules.append(importlib.util.module_from_spec(spec))
            sys.modules["settings"] = modules[-1]
            spec.loader.exec_module(modules[-1])
            agree("settings", modules[-1].VALUE)
        sys.modules["settings"] = modules[0]
        agree("settings", "usual")
    """,
    "reloads of one of the py_modules": """
        import package
        start(py_modules=[package])
        for value in 20, 300:
            pathlib.Path("package/__init__.py").write_text(f"VALUE = {value}")
            importlib.reload(package)
            agree("package", value)
        agree("package.venv", "inner")
    """,
    "reloads in a working directory that older actors are still using": """
        import config, subprocess
        def in_child():
            with multiprocessing.get_context("spawn").Pool(1) as pool:
                return pool.apply(eval, ["__import__('config').VALUE"])
        start(working_dir=".")
        hosts = []
        for value in 1, 2:
            hosts.append(Host.remote())
            upwell.get(hosts[-1].call.remote(pathlib.Path(f"data/{value}").touch))
            pathlib.Path("config.py").write_text(f"VALUE = {value}")
            importlib.reload(config)
            agree("config", value)
            command = [sys.executable, "-c", "import config; exit(config.VALUE)"]
            assert upwell.get(call.remote(subprocess.call, command)) == value
        assert upwell.get([host.call.remote(in_child) for host in hosts]) == ["usual", 1]
        assert upwell.get([host.call.remote(value_in, "config") for host in hosts]) == ["usual", 1]
        assert sorted(upwell.get(call.remote(os.listdir, "data"))) == ["1", "2", "first.txt", "second.txt"]
    """,
    "a later folder, for the workers and the captures that there are": """
        start()
        captured, host = 1, Host.remote()
        task = upwell.remote(lambda name: (captured, value_in(name)))
        assert upwell.get([task.remote("package"), host.call.remote(int)]) == [(1, 1), 0]
        captured = 2
        sys.path.append("plugins")
        assert upwell.get(task.remote("greedy")) == (1, 7)
        import greedy, games.cart
        assert upwell.get([host.call.remote(greedy.act), host.call.remote(games.cart.act)]) == [7, 8]
    """,
    "a directory that changes, beside an older actor": """
        start()
        first, host = os.getcwd(), Host.remote()
        for folder in "data", "..", "moon":
            os.chdir(folder)
            nested = call.remote(lambda: upwell.get(call.remote(os.getcwd)))
            assert upwell.get([nested, Host.remote().call.remote(os.getcwd)]) == [first] * 2
        assert upwell.get(host.call.remote(os.getcwd)) == first
        agree("config", "usual")
    """,
    "a relative path, as in a notebook, and a directory that changes": """
        sys.path[:1] = "", "plugins"
        import config, package, games.cart
        start()
        agree("package", 1)
        for folder in "data", "../moon", "..":
            os.chdir(folder)
            agree("package", 1)
            agree("config", "usual")
            agree("greedy", 7)
    """,
    "a task's own path, for its children": """
        def parent():
            sys.path.insert(0, os.path.abspath("moon"))
            return upwell.get(ask.remote("config"))
        start()
        agree("config", "usual")
        assert upwell.get(Host.remote().call.remote(parent)) == "moon"
        agree("config", "usual")
    """,
    "the spawned child of a task": """
        def where():
            return upwell.get(call.remote(lambda: (upwell.get_runtime_context().get_node_id(), os.environ.get("G"))))
        def spawn():
            with multiprocessing.get_context("spawn").Pool(1) as pool:
                return pool.apply(importlib.import_module("main").where)
        if __name__ == "__main__":
            start(env_vars={"G": "1.62"})
            assert upwell.get(call.remote(spawn)) == where()
    """,
    "files that are cleaned away, and one that a task removes": """
        import time
        start(working_dir=".")
        host, names = Host.remote(), lambda: sorted(os.listdir("data"))
        folder = upwell.get(host.call.remote(os.getcwd))
        shutil.rmtree(folder)
        assert upwell.get([host.call.remote(names), call.remote(names)]) == [["first.txt", "second.txt"]] * 2
        os.remove(f"{folder}/data/first.txt")
        assert upwell.get(Host.remote().call.remote(names)) == ["first.txt", "second.txt"]
        upwell.get(call.remote(os.remove, "data/first.txt"))
        assert upwell.get(Host.remote().call.remote(names)) == ["second.txt"]
    """,
    "files that are cleaned away after a command has removed one": """
        import subprocess
        start(working_dir=".")
        upwell.get(call.remote(subprocess.check_call, ["rm", "data/first.txt"]))
        os.remove(upwell.get(call.remote(os.path.abspath, "data/second.txt")))
        assert upwell.get(Host.remote().call.remote(os.listdir, "data")) == ["second.txt"]
    """,
    "a file that native code removes": """
        def remove_and_ask():
            importlib.import_module("ctypes").CDLL(None).unlink(b"data/first.txt")
            return upwell.get(call.remote(os.listdir, "data"))
        start(working_dir=".")
        assert upwell.get(call.remote(remove_and_ask)) == ["second.txt"]
        assert upwell.get(Host.remote().call.remote(os.listdir, "data")) == ["second.txt"]
    """,
    "a file that a spawned child removes": """
        def remove():
            with multiprocessing.get_context("spawn").Pool(1) as pool:
                pool.apply(os.remove, ["data/first.txt"])
        start(working_dir=".")
        upwell.get(call.remote(remove))
        assert upwell.get(Host.remote().call.remote(os.listdir, "data")) == ["second.txt"]
    """,
    "classes of a driver, a task and an actor": """
        class Base(Exception):
            rate, kinds = 1, {}
            def __init_subclass__(cls):
                cls.kinds[cls.__name__] = cls
        class Kind(Base):
            pass
        def fail():
            raise Kind
        def task():
            ref = call.remote(Kind)
            Base.rate = 3
            return upwell.get(ref).rate
        @upwell.remote
        class Counter:
            def add(self, _):
                Base.rate += 1
                return Base.rate
        start()
        refs = call.remote(Kind), call.remote(fail)
        Base.rate = 2
        assert type(upwell.get(refs[0])) is Kind and isinstance(refs[1].future().exception(), Kind)
        assert (Base.rate, Base.kinds["Kind"]) == (2, Kind)
        assert upwell.get(call.remote(getattr, Kind(), "rate")) == 2
        assert upwell.get(call.remote(task)) == 3
        counter = Counter.remote()
        assert upwell.get([counter.add.remote(Kind()) for _ in range(3)]) == [3, 4, 5]
    """,
    "attributes that an actor and its caller each change, through a crash": """
        class Config:
            rate, seen, missing, dropped = 1, [], object(), 0
            def scale(self):
                return 1
        class Learner:
            def __init__(self):
                self.missing = Config.missing
            def step(self, config):
                Config.seen.append(config.rate * config.scale())
                return Config.seen, self.missing is config.missing, hasattr(config, "dropped")
            def crash(self, flag):
                with upwell.unrecorded(saves=False):
                    if not os.path.exists(flag):
                        os.mkdir(flag)
                        os.abort()
        start()
        learners = {way: upwell.remote(checkpoint=way)(Learner).remote() for way in (None, "pickle_every_call")}
        def step():
            return upwell.get([it.step.remote(Config()) for it in learners.values()])
        step()
        Config.rate = 2
        step()
        upwell.get([it.crash.remote(f"crashed-{way}") for way, it in learners.items()])
        Config.rate, Config.scale = 3, lambda self: 10
        del Config.dropped
        assert (got := step()) == [([1, 2, 30], True, False)] * 2, got
    """,
    "a class that came with a constructor's argument": """
        class Config:
            rate, uses = 1, 0
            def use(self):
                Config.uses += 1
                return self.rate, self.uses
        @upwell.remote
        class Learner:
            def __init__(self, config: Config):
                pass
            def step(self, config):
                return config.use()
        start()
        learner = Learner.remote(Config())
        assert [upwell.get(learner.step.remote(Config())) for Config.rate in (5, 6)] == [(5, 1), (6, 2)]
        def pass_on(config):
            config.use()
            return upwell.get(learner.step.remote(config))
        Config.rate = 7
        assert upwell.get(call.remote(pass_on, Config())) == (7, 3)
    """,
    "an old value, for actors that have its class by more than a hint": """
        def main():
            class Config:
                rate = 1
            class Hinted:
                def __init__(self, config: Config):
                    self.config = config
                def rate(self, _):
                    return self.config.rate
            class Closed:
                def rate(self, _):
                    return Config.rate
            class Listed:
                configs = [{"usual": Config()}]
                def rate(self, _):
                    return self.configs[0]["usual"].rate
            def tag(config):
                Config.tag = 1
                return config
            old = upwell.put(Config())
            Config.rate = 2
            actors = upwell.remote(Hinted).remote(Config()), *(upwell.remote(it).remote() for it in (Closed, Listed))
            for value in old, upwell.remote(tag).remote(old):
                assert (got := upwell.get([it.rate.remote(value) for it in actors])) == [2] * 3, got
        start()
        main()
    """,
    "a global that an actor and its script both change": """
        class Entry:
            def count(self):
                return len(LEDGER)
        @upwell.remote
        class Bank:
            def book(self, entry: Entry):
                LEDGER.append(entry)
                return len(LEDGER)
        start()
        LEDGER, bank = [], Bank.remote()
        assert upwell.get([bank.book.remote(Entry()) for _ in range(2)]) == [1, 2]
        LEDGER = [None]
        assert upwell.get(bank.book.remote(Entry())) == 3
    """,
    "the globals of a class that came with a constructor's argument": """
        class Policy:
            def act(self):
                return EPSILON
        @upwell.remote
        class Player:
            def __init__(self, policy):
                pass
            def play(self, policy):
                return policy.act()
        start()
        EPSILON, player = 1, Player.remote(Policy())
        for EPSILON in 2, 3:
            assert upwell.get(player.play.remote(Policy())) == EPSILON
    """,
    "a class of a script and of its spawned child, and one that is defined anew": """
        class Status:
            pass
        def is_known(host):
            return upwell.get(host.call.remote(lambda it: isinstance(it, sys.kept), Status()))
        if __name__ == "__main__":
            start()
            host = Host.remote()
            upwell.get(host.call.remote(lambda: setattr(sys, "kept", Status)))
            with multiprocessing.get_context("spawn").Pool(1) as pool:
                assert pool.apply(is_known, [host])
            class Status:
                pass
            assert not is_known(host)
    """,
    "two functions with a version each, and an old value beside a new one": """
        class Config:
            rate = 1
        first, second = (upwell.remote(lambda *_: (Config.rate, hasattr(Config, "added"))) for _ in range(2))
        upwell.init("local", num_cpus=1)
        old = upwell.put(Config())
        assert upwell.get(first.remote()) == (1, False)
        Config.rate = Config.added = 2
        assert [upwell.get(it.remote()) for it in (second, first, second)] == [(2, True), (1, False), (2, True)]
        assert upwell.get(first.remote(Config(), old)) == (2, True)
    """,
}


def write_project(tmp_path, program):
    for name, text in (FILES | {"main.py": PRELUDE + textwrap.dedent(program)}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
        os.utime(tmp_path / name, (1e9, 1e9))


@pytest.mark.parametrize("program", PROGRAMS.values(), ids=PROGRAMS)
def test_workers_agree_with_their_caller(program, tmp_path):
    write_project(tmp_path, program)
    subprocess.run([sys.executable, "main.py"], cwd=tmp_path, check=True)


@pytest.mark.parametrize("runtime_env", [{}, {"working_dir": "."}], ids=["bare", "working_dir"])
def test_workers_agree_with_a_submitted_script(runtime_env, shared_cluster, tmp_path):
    program = f"""
        import package
        if {runtime_env}:
            upwell.init(runtime_env={runtime_env})
        agree("package", 1)
        pathlib.Path(package.__file__).write_text("VALUE = 20")
        importlib.reload(package)
        agree("package", 20)
        agree("config", "usual")
        sys.path.insert(0, "moon")
        agree("config", "moon")
        if not {runtime_env}:
            os.chdir("data")
            assert sorted(upwell.get(call.remote(os.listdir, "data"))) == ["first.txt", "second.txt"]
    """
    write_project(tmp_path, program)
    subprocess.run(shared_cluster.command_line("submit", "--wait", "main.py"), cwd=tmp_path, check=True)
