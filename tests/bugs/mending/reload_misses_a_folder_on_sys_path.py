# Bug U7126: fixed.
"""WRONG, with no fault. A script begins with `sys.path.insert(0, "src")`, and is submitted without `--working-dir`.
The job pauses, and its user edits the script and a module in that folder. Seen: only the script's edit is sent, and
the job goes on with the old module. If that module is all that was edited, the command says that "none of the job's
code has been edited", and the job cannot be mended. So it is for scripts/train.py with `sys.path.append("..")`.
Right: the module's edit is sent, as it is with `--working-dir`. The control submits with `--working-dir`.
"""

from tools.job_projects import *

TRAIN = """
    import sys
    import ray

    sys.path.insert(0, "src")
    from world import reward

    @ray.remote
    class Simulator:
        def step(self, number):
            assert number != 2
            return reward()

    simulator = Simulator.remote()
    print("rewards", [ray.get(simulator.step.remote(number)) for number in range(4)])
"""


def main():
    begin(train=TRAIN)
    os.mkdir(f"{PROJECT}/src"), write("src/world.py", "def reward():\n    return 1\n")
    command("submit", "--name", "run", "--pause-on-error", *["--working-dir", "."] * CONTROL, "train.py")
    assert reaches("run", "paused")
    edit("train.py", "assert number != 2", "pass")
    edit("src/world.py", "return 1", "return 7")
    if command("resume", "run", "--reload")[0]:
        return False
    last = command("wait", "run", show=False)[1].splitlines()[-1]
    print(last, "expected [1, 1, 7, 7]")
    return "[1, 1, 7, 7]" not in last


run(main)
