# Bug F11: fixed.
"""An async actor's calls each run a command by asyncio, which adds a line to a table. Its replay ran them all again.
Right: the table has a line for each."""

from harness import *
from tools.pauses import *

import asyncio


@ray.remote
class Launcher:
    async def launch(self, table, number):
        child = await asyncio.create_subprocess_shell(f"echo {number} | tee -a {table}", stdout=subprocess.PIPE)
        return int((await child.communicate())[0])

    async def stop(self, pause):
        pause()


def main():
    start()
    launcher, table = Launcher.remote(), folder("runs") / "table"
    get([launcher.launch.remote(table, number) for number in range(4)])
    launcher.stop.remote(pause := Pause(DIR))
    pause.kill_worker()
    last = outcome(launcher.launch.remote(table, 4))
    return differs("lines", [last, sorted(table.read_text().split())], [4, list("01234")])


run(main)
