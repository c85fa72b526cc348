# Bug F911: fixed.
"""An async actor's call lists a folder, and waits for the next, which begins a file there. The worker dies. The first
call's replay found that file. Right: it does not."""

import asyncio

from harness import *
from tools.pauses import *


@ray.remote
class Spool:
    async def list(self, path):
        names, self.has_written = os.listdir(path), False
        while not self.has_written:
            await asyncio.sleep(0.01)
        return names

    async def write(self, path, over):
        with open(path / "part", "w"), ray.unrecorded(saves=False):
            while not os.path.exists(over):  # To say that it is here would save all that it has read.
                time.sleep(0.02)
        self.has_written = True


def main():
    start()
    spool, path, pause = Spool.remote(), folder("spool"), Pause(DIR)
    get(spool.write.remote(folder("first"), DIR))  # A process reads more at its first use of a file.
    calls = [spool.list.remote(path), spool.write.remote(path, pause.over)]
    assert until((path / "part").exists)
    kill(node_of("actors", "Spool"))
    pause.end()
    return differs("names", outcome(calls), [[], None])


run(main)
