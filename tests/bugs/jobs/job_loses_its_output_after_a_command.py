# Bug O7063: fixed.
"""A submitted script runs a command that prints, and its node dies. Lines that the script prints afterwards are in
no log. Takes: one ordinary fault (a node's death, a worker's kill, or being parked). Seen: the script runs `uname
-a` and `ls` once, as a job may run `nvidia-smi`, and then prints 12 lines. After the recovery `upwell logs` lacks
the last lines, or has a part of one, with no mark. `upwell wait` lacks all that the commands printed. Right: both
have every line once, as with no fault.
"""

from tools.job_listings import *

SCRIPT = """
import subprocess, time
subprocess.run("uname -a; ls -l /usr", shell=True)
for step in range(12):
    print("step", step, flush=True)
    time.sleep(0.7)
"""


def main():
    up(3, 2)
    submit("train", SCRIPT)
    until(lambda: "step 3" in logs("train"))
    kill(job("train")["node"])
    waited = command("wait", "train")
    time.sleep(2)
    kept, due = logs("train"), [f"step {step}" for step in range(12)]
    missing, has_command = [line for line in due if line not in kept], "Linux" in waited.stdout
    print(
        f"status {waited.returncode}; warnings: {waited.stderr.strip()!r}; "
        f"`wait` has the command's output: {has_command}"
    )
    print(f"`upwell logs` lacks {len(missing)} of the script's 12 lines: {missing}")
    return bool(missing) or not has_command


run(main)
