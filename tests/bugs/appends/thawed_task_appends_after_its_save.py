# Bug F121: fixed.
"""Tasks wait for the save ahead of an append, and their machine freezes just as that is answered. They are finished
elsewhere. The machine thaws, and the first attempts append too. Right: each file has each line once."""

from harness import *
from harness import _pids
from tools.pauses import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy


@ray.remote
def append(place, is_bare, pause):
    from upwell._worker.replay import outside

    def save(*args, real=outside.save, **keywords):
        real(*args, **keywords)
        outside.save = real
        pause()

    make_own_appends()
    descriptor = os.open(place / "lines", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    with open(place / "lines", "ab", buffering=0) as file:
        write = (lambda line: os.write(descriptor, line)) if is_bare else file.write
        write(b"1")
        time.time()
        outside.save = save
        write(b"2")


def main():
    start()
    node = next(node for node in _pids if node != ray.get_runtime_context().get_node_id())
    there = append.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node, soft=True))
    pauses = {place: Pause(place) for place in map(folder, ("bare", "object"))}
    done = [there.remote(place, place.name == "bare", pause) for place, pause in pauses.items()]
    workers = [pause.wait() for pause in pauses.values()]
    root = psutil.Process(_pids[node])
    machine = [] if CONTROL else [*root.children(recursive=True), root]
    for process in machine:
        process.suspend()
    for pause in pauses.values():
        pause.end()
    get(done)
    for worker in workers:  # They wake first, as they may.
        worker.resume()
    time.sleep(1)
    return differs("lines", [(place / "lines").read_text() for place in pauses], ["12"] * 2)


run(main)
