# Bug K13: fixed.
"""An async actor asks its own child for numbers, by a pipe. No output snapshot holds a child, and the answers are not
recorded, so its replay is given others and the actor is dead for good. It should come back with what it was told."""

import asyncio

from harness import *
from tools.checkpoints import *


@ray.remote
class Asker:
    async def start(self):
        script = "import random, sys\nfor _ in sys.stdin: print(random.random(), flush=True)"
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.answers, self.child = [], await asyncio.create_subprocess_exec(sys.executable, "-c", script, **pipes)

    async def ask(self):
        self.child.stdin.write(b"\n")
        self.answers.append(float(await self.child.stdout.readline()))
        return self.answers

    async def tell(self):
        return self.answers


def main():
    start()
    asker = Asker.remote()
    get(asker.start.remote())
    told = [get(asker.ask.remote()) for _ in range(3)][-1]
    lose("Asker")
    return differs(answer(asker.tell.remote()), told)


run(main)
