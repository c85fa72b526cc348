# Bug G1105: fixed.
"""docs/your-code.md: to "give an edited module to later tasks and new actors", call `importlib.reload(module)` in the
driver. No fault.

The program has `runtime_env={"working_dir": "."}`, as that page advises for data files. After an edit and a reload
the driver computes with the new code, while later tasks and new actors silently run the old. `py_modules` does the
same. The control has no `runtime_env`."""

from tools.projects import *

MAIN = """
    import importlib, pathlib, sys
    import upwell, rewards

    upwell.init(sys.argv[1], runtime_env={} if sys.argv[2] == "True" else {"working_dir": "."})

    @upwell.remote
    def task():
        return rewards.bonus()

    @upwell.remote
    class Actor:
        def bonus(self):
            return rewards.bonus()

    assert upwell.get(task.remote()) == 1
    pathlib.Path("rewards.py").write_text("def bonus(): return 200")
    importlib.reload(rewards)
    in_task, in_actor = upwell.get([task.remote(), Actor.remote().bonus.remote()])
    print(f"driver {rewards.bonus()}, task {in_task}, new actor {in_actor}")
"""


def main():
    address = up(3, 1)
    folder = project({"main.py": MAIN, "rewards.py": "def bonus(): return 1"})
    return differs(last_line(folder, address, CONTROL), "driver 200, task 200, new actor 200")


run(main)
