# Bug G1105: fixed.
"""docs/your-code.md: to "give an edited module to later tasks", call `importlib.reload(module)` in the driver. No
fault.

As in a notebook, the driver imports a module after its `Executor` has first been used, and submits that module's
function. It then edits and reloads the module. Later tasks silently run the old code in the workers that had
imported it, and the new code in the others, so one list of results has both. The control imports the module before
the first submission."""

from tools.projects import *

MAIN = """
    import importlib, pathlib, sys, time
    import upwell
    from upwell.util.executor import Executor

    if sys.argv[2] == "True":
        import rewards
    upwell.init(sys.argv[1])
    executor = Executor()
    executor.submit(abs, -1).result()

    import rewards
    assert set(executor.map(rewards.bonus, range(8))) == {1}
    pathlib.Path("rewards.py").write_text("def bonus(_): return 200")
    importlib.reload(rewards)
    mapped = sorted(set(executor.map(rewards.bonus, range(8))))

    @upwell.remote
    def task():
        time.sleep(0.1)
        return rewards.bonus(0)

    new = sorted(set(upwell.get([task.remote() for _ in range(12)])))
    print(f"driver {rewards.bonus(0)}, executor {mapped}, new tasks {new}")
"""


def main():
    address = up(3, 2)
    folder = project({"main.py": MAIN, "rewards.py": "def bonus(_): return 1"})
    return differs(last_line(folder, address, CONTROL), "driver 200, executor [200], new tasks [200]")


run(main)
