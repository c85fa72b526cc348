# Bug O7610: fixed.
"""TWICE, in the kept output. One ordinary fault: a node dies. A submitted script prints while a child of its own
prints one line. After the recovery `upwell logs` has a torn line and repeats of the script's. Right: each line once.
The control kills nothing.
"""

from tools.job_listings import *

SCRIPT = """
import subprocess, time, upwell
child = subprocess.Popen(["sh", "-c", "sleep 0.5; echo the child has finished"])
for number in range(5):
    print("own", number, flush=True)
    time.sleep(0.2)
child.wait()
for step in range(14):
    print("step", step, flush=True)
    time.sleep(0.4)
"""


def main():
    up(3, 2)
    submit("train", SCRIPT)
    until(lambda: "step 3" in logs("train"))
    kill(job("train")["node"])
    assert command("wait", "train").returncode == 0
    expected = [*(f"own {it}" for it in range(5)), "the child has finished", *(f"step {it}" for it in range(14))]
    print(lines := logs("train"))
    return sorted(lines) != sorted(expected)


run(main)
