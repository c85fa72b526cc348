# Bug R2009: fixed.
"""A task's call rests on what earlier tasks left in its worker, which is killed. The call is made twice."""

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
    "one_slot_cache": """
@functools.lru_cache(1)
def simulator(level): return {"steps": 0}
def warm():
    for level in range(20): simulator(level)
def value():
    simulator(20)["steps"] += 1
    return simulator(20)["steps"]
""",
    "by_globals": """
def value():
    globals()["count"] = globals().get("count", 0) + 1
    return globals()["count"]
""",
    "named_as_a_credential": """
def warm(): os.environ["EOS_TOKEN"] = "</s>"
def value(): return os.environ.get("EOS_TOKEN")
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
