# Bug K90: fixed.
"""A task polls for a while, and is then restored from its first savepoint. Its worker's count of its own reads is
by then more than the kernel's for the new process. The sum overflowed, and each attempt aborted. It should finish."""

from harness import *


@ray.remote
def poll(never):
    while not os.path.exists(f"{DIR}/stop"):
        for _ in range(200):
            ray.wait(never, timeout=0)
    time.sleep(1)
    return "done"


def main():
    os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "2"
    start()
    result = poll.remote([ray.remote(num_cpus=0)(lambda: time.sleep(999)).remote()])
    while not any(row["has_savepoint"] for row in json.loads(cli("list", "tasks", "--json")) if "poll" in row["label"]):
        time.sleep(0.05)
    kill(node_of("tasks", "poll"))
    time.sleep(4)
    open(f"{DIR}/stop", "w").close()
    return get(result) != "done"


run(main)
