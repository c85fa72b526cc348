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


def test_workers_agree_with_a_submitted_script(shared_cluster, tmp_path):
    program = """
        import package
        agree("package", 1)
        pathlib.Path(package.__file__).write_text("VALUE = 20")
        importlib.reload(package)
        agree("package", 20)
        agree("config", "usual")
        sys.path.insert(0, "moon")
        agree("config", "moon")
    """
    write_project(tmp_path, program)
    subprocess.run(shared_cluster.command_line("submit", "--wait", "main.py"), cwd=tmp_path, check=True)
