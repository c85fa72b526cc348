# Bug U7125: fixed.
"""WRONG, with no fault. A script sends its package by `init(runtime_env={"py_modules": [lab]})`. The job pauses, and
its user edits the reward in that package. `resume --reload` names that file and says that the job goes on with its
edits. Seen: the script has the new reward. Every actor and task has the old one, new actors too, and nothing says
so. Right: all have the new one. The control sends a `working_dir`.
"""

from tools.job_projects import *

TRAIN = f"""
    import ray
    import lab
    from lab.world import reward

    @ray.remote
    class Simulator:
        def step(self, number):
            assert number != 2
            return reward()

    ray.init(runtime_env={'{"working_dir": "."}' if CONTROL else '{"py_modules": [lab]}'})
    simulator = Simulator.remote()
    print("rewards", [ray.get(simulator.step.remote(number)) for number in range(4)], "in the script", reward())
"""


def main():
    begin(train=TRAIN)
    os.mkdir(f"{PROJECT}/lab"), write("lab/__init__.py", ""), write("lab/world.py", "def reward():\n    return 1\n")
    command("submit", "--name", "run", "--pause-on-error", "train.py")
    assert reaches("run", "paused")
    edit("train.py", "assert number != 2", "pass")
    edit("lab/world.py", "return 1", "return 7")
    if command("resume", "run", "--reload")[0]:
        return False
    last = command("wait", "run", show=False)[1].splitlines()[-1]
    print(last, "expected [1, 1, 7, 7]")
    return "[1, 1, 7, 7]" not in last


run(main)
