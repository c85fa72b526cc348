# Bug O7069: fixed.
"""WRONG answer, in silence. One ordinary fault: a submitted script's worker is killed. A script that has output
snapshots, here for a native draw, prints 6 MB over some seconds and is killed. The job ends with status 0, but its
result has 4 MiB of that output twice, at every later `upwell wait`. Right: each line once. Nothing admits this.
Scripts that printed all at once, or also made calls, were right in their one run each. The control kills nothing.
"""

from tools.ext4_machines import *

LINES = 60_000
JOB = f"""
import ctypes, os, sys, time, upwell

ctypes.CDLL(None).getrandom(ctypes.create_string_buffer(8), 8, 0)
print("begun", flush=True)
time.sleep(0.5)
for step in range({LINES}):
    print("step", step, "." * 90)
    if step % 1000 == 0:
        time.sleep(0.1)
sys.stdout.flush()
with upwell.unrecorded(saves=False), open(sys.argv[1], "w") as file:
    file.write(str(os.getpid()))
time.sleep(3)
"""


def main():
    machines()
    Path(SHARED, "job.py").write_text(JOB)
    for turn in range(4):
        job = ask("submit", f"{SHARED}/job.py", f"{SHARED}/{turn}.at")[1].strip()
        worker = reached(turn)
        time.sleep(1.5)
        if not CONTROL:
            os.kill(worker, signal.SIGKILL)
        status, output, _ = ask("wait", job)
        if differs(
            f"script {turn + 1}: its status, and the steps that `wait` gives",
            (status, output.count("step")),
            (0, LINES),
        ):
            return True


run(main)
