# Bug F4700: fixed.
"""A call of a threaded actor forks a child that adds one to a counter in a map. The child is slow to start, and another
call is answered meanwhile. The worker then dies, and is replayed, since a command was under way. The map was private
for all the turns in the log, so the store was lost. Right: the counter is 2, with a later call."""

import mmap
import multiprocessing

from tools.shared_folder import *

SLOW_FORKS = """
#include <pthread.h>
#include <unistd.h>
static char *flag;
static void linger(void) { while (access(flag, F_OK)) usleep(10000); }
void slow_forks_until(char *path) { flag = path; pthread_atfork(0, 0, linger); }
"""


def add(memory):
    memory[0] += 1
    os._exit(0)


@ray.remote(max_concurrency=4)
class Clerk:
    def __init__(self, path, native, killed):
        self.killed = killed.encode()
        ctypes.CDLL(native).slow_forks_until(self.killed)
        with open(path, "w+b") as file:
            file.truncate(4096)
            self.memory = mmap.mmap(file.fileno(), 0)

    def count(self):
        child = multiprocessing.get_context("fork").Process(target=add, args=[self.memory])
        child.start()
        child.join()

    def run_command(self):
        subprocess.run(["sh", "-c", 'until [ -e "$0" ]; do sleep 0.1; done', self.killed])

    def ping(self):
        pass


def worker_with(node, path):
    for it in processes_of(node):
        with contextlib.suppress(psutil.Error, OSError):
            if path in Path(f"/proc/{it.pid}/maps").read_text():
                yield it


def main():
    _, _, doomed = cluster()
    path, killed = f"{SHARED}/counter", Path(SHARED, "killed")
    clerk = on(doomed, Clerk).remote(path, library(SLOW_FORKS), str(killed))
    refs = [clerk.run_command.remote()]
    until(lambda: any(it.name() == "sh" for it in processes_of(doomed)))
    refs.append(clerk.count.remote())
    until(lambda: len(list(worker_with(doomed, path))) > 1)
    get(clerk.ping.remote())
    kill(doomed)
    killed.touch()
    get([*refs, clerk.count.remote()], 90)
    return differs(Path(path).read_bytes()[0], 2)


run(main)
