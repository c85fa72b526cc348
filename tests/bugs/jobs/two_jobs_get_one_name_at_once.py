# Bug O7094: fixed.
"""A job has ended, and the node that lists it dies. A job that is submitted just then gets its name, and both keep
it. Takes: one ordinary fault. It was known from reading only (b11). Seen: of 12 tries of `submit --name sweep`, 30
ms apart, one succeeds, and two jobs are listed so for good. `wait sweep` and `logs sweep` then give the later one
with no word of the other. So a script that submits a run unless its name is taken does the run twice. Right: the
second is refused, or the command waits for the silent shard, as `wait` and `logs` do.
"""

from concurrent.futures import ThreadPoolExecutor

from tools.job_listings import *

SCRIPT = "import sys; print('run', sys.argv[1])"


def main():
    up(5, 2)
    id = submit("sweep", SCRIPT, arguments=["first"])
    assert command("wait", "sweep").returncode == 0
    until(lambda: not listed("actors"))
    with ThreadPoolExecutor(12) as pool:
        for number in range(12):
            pool.submit(command, "submit", "--name", "sweep", "sweep.py", "second")
            time.sleep(0.03)
            if number == 3:
                kill(id[:8])  # A job's ID begins with that of the node whose shard lists it.
    time.sleep(6)
    ids = [row["id"] for row in listed("jobs") if row.get("name") == "sweep"]
    print(f"{len(ids)} job(s) are named sweep; `upwell logs sweep` gives {logs('sweep')}")
    return len(ids) != 1


run(main)
