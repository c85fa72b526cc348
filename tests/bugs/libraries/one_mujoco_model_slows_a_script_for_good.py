# Bug B7154: fixed.
"""Broken PROMISE of speed, with no fault. A submitted script makes one MuJoCo environment, to read its sizes, and
closes it. Seen: from then on each of its calls waits for a snapshot, and takes several times as long. A warning
blames "threads whose order is not recorded", of which the script has none. Stable-Baselines3's PPO on Hopper, as a
job, took 81 s in place of 14 (one run of each). Right: calls as quick as before. The control makes a CartPole.
"""

from tools.job_projects import *

TRAIN = f"""
    import time
    import gymnasium as gym
    import mujoco
    import ray

    @ray.remote
    class Learner:
        def step(self):
            pass

    learner = Learner.remote()
    gym.make("{"CartPole-v1" if CONTROL else "Hopper-v5"}").close()
    began, calls = time.monotonic(), 0
    while time.monotonic() < began + 25:
        ray.get(learner.step.remote())
        calls += 1
    print(f"{{25_000 / calls:.1f}} ms a call")
"""


def main():
    begin(train=TRAIN)
    text = command("submit", "--wait", "train.py", timeout=180)[1]
    assert "ms a call" in text
    shares = [
        line
        for line in command("list", "metrics")[1].splitlines()
        if "upwell_snapshot_share" in line and "The script" in line
    ]
    print("the script waits for snapshots" if shares else "it waits for no snapshots")
    return bool(shares)


run(main)
