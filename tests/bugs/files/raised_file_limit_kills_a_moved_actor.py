# Bug R1402: fixed.
"""An actor raises its limit of open files to the hard one, and is recovered where that is lower. Its replay was refused
the first machine's number, and it died."""

import resource

from tools.shared_folder import *


@ray.remote
class Loader:
    def __init__(self):
        _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
        self.count = 0

    def next(self):
        self.count += 1
        return self.count


def main():
    here, doomed, other = cluster()
    for process in processes_of(here) + processes_of(other):
        with contextlib.suppress(psutil.NoSuchProcess):
            process.rlimit(resource.RLIMIT_NOFILE, (process.rlimit(resource.RLIMIT_NOFILE)[1] // 2,) * 2)
    loader = on(doomed, Loader).remote()
    get(loader.next.remote())
    kill(doomed)
    return differs(answer(loader.next.remote(), 25), 2)


run(main)
