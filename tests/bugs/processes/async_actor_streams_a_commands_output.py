# Bug F330: fixed.
"""An async actor had read a command's output as it came. Its replay was given a stand-in that printed all at once and
exited, so the actor died."""

from tools.placement import *

import asyncio


async def shell(command, **streams):
    return await asyncio.create_subprocess_shell(command, stdout=subprocess.PIPE, **streams)


@ray.remote(num_cpus=0)
class Runner:
    count = 0

    async def log(self):
        """The usual way to stream both outputs into one log."""
        child = await shell("echo a >&2; sleep .2; echo b; sleep .2; echo c >&2", stderr=subprocess.PIPE)
        lines = []

        async def pump(stream):
            async for line in stream:
                lines.append(line)

        await asyncio.gather(pump(child.stdout), pump(child.stderr))
        await child.wait()
        return lines

    async def talk(self):
        child, answers = await shell("cat", stdin=subprocess.PIPE), []
        for i in range(3):
            child.stdin.write(b"%d\n" % i)
            await child.stdin.drain()
            answers.append(await child.stdout.readline())
        child.stdin.close()
        await child.wait()
        return answers

    async def chunks(self):
        child, pieces = await shell("for i in 1 2 3; do echo $i; sleep .2; done"), []
        while piece := await child.stdout.read(100):
            pieces.append(piece)
        await child.wait()
        return pieces

    async def check(self):
        child = await shell(f"echo ready; until [ -e {DIR}/checked ]; do sleep .2; done; sleep 1")
        await child.stdout.readline()
        await asyncio.sleep(0.1)
        if child.returncode is not None:
            raise RuntimeError("it exited early")
        os.mkdir(f"{DIR}/checked")
        return await child.wait()

    async def add(self):
        self.count += 1
        return self.count


def main():
    start(3, 2)
    there = on(node := another_node())
    runners = {way: Runner.options(scheduling_strategy=there).remote() for way in ("log", "talk", "chunks", "check")}
    for way, runner in runners.items():
        get([runner.add.remote(), getattr(runner, way).remote()])
    kill(node)
    return differs({way: answer(it.add.remote(), 40) for way, it in runners.items()}, dict.fromkeys(runners, 2))


run(main)
