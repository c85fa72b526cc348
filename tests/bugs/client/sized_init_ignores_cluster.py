# Bug O14: fixed.
"""After `upwell up`, `upwell run` is given a Ray program that says `init(num_cpus=2)`. It runs on a private node
without a word, so its detached actor is gone when it ends. It should use the running cluster, as it does if that is
named, or refuse as Ray does."""

from tools.commands import *

PROGRAM = """
    import ray

    @ray.remote
    class Ledger:
        def total(self):
            return 42

    ray.init(SIZE namespace="books")
    ray.get(Ledger.options(name="ledger", lifetime="detached").remote().total.remote())
"""


def main():
    assert command("up", "--nodes", 3, "--cpus", 2)[0] == 0
    status, _, said = command("run", script("keep.py", PROGRAM.replace("SIZE", "" if CONTROL else "num_cpus=2,")))
    if status not in (0, "hung") and not CONTROL:
        print("it was refused:", said.strip().splitlines()[-1:])
        return False
    ray.init("auto", namespace="books")
    try:
        total = get(ray.get_actor("ledger").total.remote())
    except ValueError:
        total = "no such actor"
    print(f"status {status}, and it said {said!r}; the cluster has: {total}, expected 42")
    return total != 42


run(main)
