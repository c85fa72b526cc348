# Bug F7416: fixed.
"""A task has a savepoint while native code is writing its file. It writes more, closes the file, and writes another
version. The replay from that savepoint made the native write again, in the new version. Right: that stays as it was."""

import ctypes

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote(num_cpus=0)
def report():
    pass


@ray.remote
def solve(path):
    library = ctypes.CDLL(None)
    with open(path, "wb") as file:
        descriptor = file.fileno()
        os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "0.05"
        while not os.path.exists(f"{path}.saved"):
            time.sleep(0.1)
        os.environ["UPWELL_SNAPSHOT_INTERVAL_S"] = "1000"
        time.sleep(0.5)
        library.write(descriptor, b"12", 2)
    Path(path).write_text("done")
    ray.get(report.remote())
    pause()


def main():
    start()
    options = {"runtime_env": {"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "1000"}}}
    solved = solve.options(**options).remote(path := f"{DIR}/status")
    assert until(lambda: "savepoint" in cli("list", "tasks"), 90)
    Path(f"{path}.saved").touch()
    pause.kill_worker()
    get(solved)
    return differs("its file", Path(path).read_text(), "done")


run(main)
