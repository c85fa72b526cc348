# Bug F6: fixed.
# It takes a minute or so.
"""Child processes of each kind add to a map three times, for a task, a plain actor and an async one. Their worker dies
just after each of the last two stores, and the script meanwhile stores to the next word. The children went on from
memory that was older than the file, and added again. Right: each counts three, and the script's stores stay."""

import contextlib
import multiprocessing
from concurrent.futures import ThreadPoolExecutor

from harness import *
from tools.large_maps import add_by_path
from tools.pauses import *

FORK, SPAWN = multiprocessing.get_context("fork"), multiprocessing.get_context("spawn")
COMMAND = """
import mmap, sys, time
with open(sys.argv[1], "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
    memory[0] += 1
    time.sleep(1)
"""


def add(memory):
    memory[0] += 1
    time.sleep(1)


def add_later(memory):
    time.sleep(1.5)
    add(memory)


def add_by_child(memory):
    in_child(FORK, add, memory)


def serve(memory, pipe):
    while pipe.recv():
        pipe.send(add(memory))


def in_child(context, function, argument):
    (child := context.Process(target=function, args=[argument])).start()
    child.join()
    assert child.exitcode == 0


class Clerk:
    def __init__(self, kind, path):
        self.kind, self.path = kind, path
        self.memory = None if kind in ("spawned", "command") else np.memmap(path)
        if kind == "lasting":
            self.pipe, theirs = FORK.Pipe()
            FORK.Process(target=serve, args=[self.memory, theirs], daemon=True).start()

    def add(self):
        if self.kind == "lasting":
            self.pipe.send(True), self.pipe.recv()
        elif self.kind == "spawned":
            in_child(SPAWN, add_by_path, self.path)
        elif self.kind == "command":
            subprocess.run([sys.executable, "-c", COMMAND, self.path], check=True)
        else:
            in_child(FORK, {"fork": add, "late": add_later, "grandchild": add_by_child}[self.kind], self.memory)
        return Path(self.path).read_bytes()[0] if self.memory is None else int(self.memory[0])


class AsyncClerk(Clerk):
    async def add(self):
        return super().add()


@ray.remote(num_cpus=0)
def add_thrice(kind, path):
    clerk = Clerk(kind, path)
    return [clerk.add() for _ in range(3)]


def workers_with(path):
    def has_it(process):
        with contextlib.suppress(OSError, psutil.Error):
            return process.pid != os.getpid() and f"{path}\n" in Path(f"/proc/{process.pid}/maps").read_text()

    holders = list(filter(has_it, psutil.Process(1).children(recursive=True)))
    return [it for it in holders if it.parent() not in holders]


def attempt(host, kind):
    memory = np.memmap(path := f"{DIR}/{host}-{kind}", mode="w+", shape=8192)
    if host == "task":
        refs = add_thrice.remote(kind, path)
    else:
        clerk = ray.remote(AsyncClerk if host == "async" else Clerk).options(num_cpus=0).remote(kind, path)
        refs = [clerk.add.remote() for _ in range(3)]
    for count in 2, 3:
        assert until(lambda: memory[0] >= count, 90), (host, kind)  # noqa: B023
        for worker in () if CONTROL else workers_with(path):
            worker.kill()
        memory[8] += count == 2
    return outcome(refs, 90), int(memory[0]), int(memory[8])


def main():
    start()
    cases = [(host, kind) for host in ("task", "actor", "async") for kind in KINDS]
    with ThreadPoolExecutor(6) as pool:
        outcomes = dict(zip(cases, pool.map(lambda case: attempt(*case), cases), strict=True))
    return differs("wrong", {case: it for case, it in outcomes.items() if it != ([1, 2, 3], 3, 1)}, {})


KINDS = "fork", "late", "grandchild", "lasting", "spawned", "command"
run(main)
