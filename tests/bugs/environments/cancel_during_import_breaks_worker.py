# Bug A6: fixed.
"""On a node with many waiting tasks, a task is cancelled while it imports a library. The import is cut short, and
later tasks that use the library fail. Right: only the cancelled task is affected. No fault is needed. PyTorch fails
like the small library here."""

from tools.crashes import *

LIBRARY = """
import builtins, os, time
if vars(builtins).setdefault("simulator_loaded_by", globals()) is not globals():
    raise ImportError("its native half is already loaded in this process")
open(os.path.join(os.path.dirname(__file__), "importing"), "w").close()
for _ in range(100):
    time.sleep(0.01)
GRAVITY = 9.81
"""


@ray.remote(num_cpus=0)
def download():
    time.sleep(6)


@ray.remote
def wait_for_data(refs):
    ray.get(refs)


@ray.remote(num_cpus=0)
def simulate():
    import simulator

    time.sleep(0.5)
    return simulator.GRAVITY


def main():
    with open(f"{DIR}/simulator.py", "w") as file:
        file.write(LIBRARY)
    sys.path.append(DIR)
    ray.init(num_cpus=1, log_to_driver=False)
    data = download.remote()
    waiting = [wait_for_data.remote([data]) for _ in range(20)]
    time.sleep(2)
    first = simulate.remote()
    wait_for(lambda: os.path.exists(f"{DIR}/importing"))
    if not CONTROL:
        ray.cancel(first)
    outcome(first), get(waiting)
    later = [outcome(ref) for ref in [simulate.remote() for _ in range(20)]]
    failed = [result for result in later if result != 9.81]
    print(f"got {len(failed)} failures in {len(later)} later tasks, expected none", *failed[:1])
    return failed


run(main)
