# Bug U1410: fixed.
"""Two tasks wait with long timeouts, and go on from their snapshots on a machine that has been up for a day longer.
Both timeouts ended at once."""

import threading

from tools.moves import *


@ray.remote(num_cpus=0)
def rollout(number):
    Path(SHARED, f"rollout{number}").touch()
    return number


@ray.remote
def collect():
    changed, results = threading.Condition(), []

    def fetch():
        for number in range(10):
            time.sleep(1)
            result = ray.get(rollout.remote(number))
            with changed:
                results.append(result)
                changed.notify()

    threading.Thread(target=fetch, daemon=True).start()
    with changed:
        changed.wait_for(lambda: len(results) == 10, timeout=600)
        return len(results)


@ray.remote
def convert():
    subprocess.run(
        ["sh", "-c", f"for i in 0 1 2 3 4 5 6 7 8 9; do echo $i >> {SHARED}/log; sleep 1; done"], timeout=600
    )
    return len(Path(SHARED, "log").read_text().split())


def main():
    if not CONTROL:
        prefixes[3] = "unshare --time --monotonic 86400 --boottime 86400".split()
    machines()
    refs = [task.options(**on(2)).remote() for task in (collect, convert)]
    until(Path(SHARED, "rollout3").exists)
    kill_machine(2, always=True)
    print("the counts are", counts := [outcome(ref) for ref in refs])
    return counts != [10, 10]


run(main)
