# Bug F2851: fixed.
"""A worker or its node is killed in the middle of an append to a local file, and another appends an equal line before
it is back: just before the append is asked for, while its save waits, or just after. Right: both lines."""

import contextlib

from harness import *
from harness import _kill_all
from tools.pauses import *


@ray.remote(num_cpus=0)
def append(path, moment, pause, is_bare):
    def watch(frame, event, function):
        if event == moment and function.__qualname__ == "Recorder.append":
            pause()

    with open(path, "ab", buffering=0) as log:
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
        write = functools.partial(os.write, descriptor) if is_bare else log.write
        write(b"first\n")
        sys.setprofile(watch)
        write(b"done\n")
        sys.setprofile(None)


class Gate(Pause):
    """It takes no snapshot, after which the worker would make its own appends."""

    def __call__(self):
        with ray.unrecorded(saves=False), contextlib.suppress(FileExistsError):
            os.symlink(str(os.getpid()), self.reached)
            while not os.path.lexists(self.over):
                time.sleep(0.02)


def strike(name, moment, is_bare, victim):
    path, gate = (place := folder(name)) / "log", Gate(place)
    done = append.remote(path, "c_return" if moment == "after" else "c_call", gate, is_bare)
    worker, nodes = gate.wait(), [psutil.Process(it["pid"]) for it in json.loads(cli("status", "--json"))["nodes"]]
    own = next(it for it in nodes if it in worker.parents())
    backups = [it for it in nodes if it != own and moment == "saving"]
    for backup in backups:
        backup.suspend()
    if backups:
        gate.end()
        time.sleep(0.1)
    with path.open("a") as log:
        log.write("done\n")
    _kill_all([worker] if victim == "worker" else [own, *own.children(recursive=True)])
    for backup in backups:
        backup.resume()
    gate.end()
    get(done)
    up()
    return path.read_text()


def main():
    start()
    moments = [(moment, victim) for moment in ("before", "saving", "after") for victim in ("worker", "node")]
    texts = [strike(str(number), moment, number % 4 < 2, victim) for number, (moment, victim) in enumerate(moments)]
    return differs("lines", texts, ["first\ndone\ndone\n"] * len(moments))


run(main)
