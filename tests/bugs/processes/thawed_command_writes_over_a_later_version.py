# Bug F121: fixed.
"""A machine freezes while a task's command is writing a file afresh. The task is finished elsewhere, and the script
writes a later version. The machine thaws, and the first command goes on. Right: the later version stays."""

from harness import *
from harness import _pids
from tools.pauses import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

WRITER = """
import os
with open("model", "wb", buffering=0) as file:
    while not os.path.exists("frozen"):
        file.write(b"a")
"""


@ray.remote
def save(place):
    subprocess.run([sys.executable, "-Sc", WRITER], cwd=place, check=True)


def main():
    start()
    node = next(node for node in _pids if node != ray.get_runtime_context().get_node_id())
    done = save.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node, soft=True)).remote(
        place := folder("a")
    )
    assert until(lambda: (place / "model").exists() and (place / "model").stat().st_size > 500, 60)
    root = psutil.Process(_pids[node])
    workers = root.children(recursive=True)
    for process in [*workers, root]:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.suspend()
    (place / "frozen").touch()
    get(done, 90)
    (place / "model").write_bytes(later := b"later")
    for process in workers:  # They wake first, as they may.
        with contextlib.suppress(psutil.NoSuchProcess):
            process.resume()
    until(lambda: (place / "model").read_bytes() != later, 2)
    return differs("model", (place / "model").read_bytes(), later)


run(main)
