# Bug F121: fixed.
"""A machine freezes while its tasks write in a loop, by calls that wait for no save, as a saver's do. They are
finished elsewhere. It thaws, and goes on writing. Right: each file stays as the later attempt has left it."""

from harness import *
from harness import _pids
from tools.pauses import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy


@ray.remote(num_cpus=0)
def save(path, frozen):
    with ray.unrecorded(), open(path, "wb", buffering=0) as file:
        is_first = not frozen.exists()
        while is_first:
            os.pwrite(file.fileno(), b"old", 0)
        file.write(b"new")


def main():
    start()
    node = next(node for node in _pids if node != ray.get_runtime_context().get_node_id())
    there, place = save.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node, soft=True)), folder("models")
    paths = [place / str(number) for number in range(4)]
    done = [there.remote(path, place / "frozen") for path in paths]
    assert until(lambda: all(path.exists() and path.read_text() for path in paths), 60)
    root = psutil.Process(_pids[node])
    workers = root.children(recursive=True)
    for process in [*workers, root]:
        process.suspend()
    (place / "frozen").touch()
    get(done, 90)
    for process in [*workers, root]:
        process.resume()
    assert until(lambda: not any(process.is_running() for process in workers), 60)
    return differs("files", [path.read_text() for path in paths], ["new"] * len(paths))


run(main)
