# Bug R2009: fixed.
"""A task's call rests on what earlier tasks left in its worker, which is killed. Its result and its calls differ."""

import importlib

from tools.moves import *

HEAD = "import contextvars, functools, os, time\nimport upwell as ray\ndef warm(): pass\n"
TASK = """
def task(ledger, gate):
    ray.get(ledger.add.remote(told := value()))
    while gate and not os.path.exists(gate):
        time.sleep(0.02)
    return told
"""
CASES = {
    "seventeenth_entry": """
@functools.cache
def simulator(level): return {"steps": 0}
def warm():
    for level in range(20): simulator(level)
def value():
    simulator(20)["steps"] += 1
    return simulator(20)["steps"]
""",
    "cached_closure": """
@functools.cache
def stepper():
    steps = []
    return lambda: steps.append(1) or len(steps)
def value(): return stepper()()
""",
    "cache_in_a_table": """
LOADERS = {"start": functools.cache(lambda: time.time())}
def value(): return LOADERS["start"]()
""",
    "two_caches_of_the_pid": """
@functools.cache
def name(): return f"worker{os.getpid()}"
@functools.cache
def port(): return 9000 + os.getpid()
def value(): return name(), port()
""",
    "minus_two": """
layer = -1
def warm():
    global layer
    layer = -2
def value(): return layer
""",
}


@ray.remote
class Ledger:
    def __init__(self):
        self.rows = []

    def add(self, row):
        self.rows.append(row)

    def read(self):
        return self.rows


def is_wrong(name, module):
    ledger, gate = Ledger.options(**on(1)).remote(), f"{SHARED}/{name}"
    there = dict(scheduling_strategy=NodeAffinitySchedulingStrategy("00000002", soft=False), num_cpus=2)
    get(ray.remote(**there)(module.warm).remote())
    task = ray.remote(**there)(module.task)
    results = [get(task.remote(ledger, None)) for _ in range(3)]
    last = task.remote(ledger, gate)
    until(lambda: len(get(ledger.read.remote())) == 4)
    harness._kill_all([] if CONTROL else [worker for it in family(2)[0].children() for worker in it.children()])
    Path(gate).touch()
    results.append(outcome(last))
    return differs((name, get(ledger.read.remote())), (name, results))


def main():
    sys.path.insert(0, folder := new_scratch())
    for name, source in CASES.items():
        Path(folder, f"{name}.py").write_text(HEAD + source + TASK)
    modules = {name: importlib.import_module(name) for name in CASES}
    machines()
    return any([is_wrong(*it) for it in modules.items()])


run(main)
