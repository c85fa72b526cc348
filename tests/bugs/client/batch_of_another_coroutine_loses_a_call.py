# Bug C1108: fixed.
"""P1, B1: once `remote()` has returned, the call survives the loss of any one machine. Only "inside `with
upwell.batch():`" does that wait.

An asyncio driver has two coroutines. One submits in a `batch()` block, and awaits in it. The other, which is in no
block, calls an actor. That `remote()` returns with nothing saved. The driver's machine then dies (it is frozen just
before, to make the timing sure), and the call is lost. It should have waited, or have survived. In the control the
first coroutine has no `batch()`."""

from tools.projects import *

import harness

MAIN = """
    import asyncio, contextlib, json, os, signal, sys
    import upwell

    node = upwell.init(sys.argv[1], namespace="bank")["node_id"]
    ledger = upwell.get_actor("ledger")

    @upwell.remote
    def rollout():
        pass

    async def feed():
        with contextlib.nullcontext() if sys.argv[2] == "True" else upwell.batch():
            for _ in range(100):
                rollout.remote()
                await asyncio.sleep(0.3)

    async def serve():
        await asyncio.sleep(1)
        os.kill(json.loads(sys.argv[3])[node], signal.SIGSTOP)
        ledger.deposit.remote(100)
        print(node, flush=True)  # The call has returned.
        os.kill(os.getpid(), signal.SIGKILL)

    async def main():
        await asyncio.gather(feed(), serve())

    asyncio.run(main())
"""


@ray.remote
class Ledger:
    total = 0

    def deposit(self, amount):
        self.total += amount
        return self.total


def main():
    first, _, last = up(3, 1).partition("/")[0].split(",")
    ray.init(last, namespace="bank")
    ledger = Ledger.options(name="ledger", lifetime="detached").remote()
    get(ledger.deposit.remote(0))
    command = [sys.executable, "main.py", first, str(CONTROL), json.dumps(harness._pids)]
    node = subprocess.run(
        command, cwd=project({"main.py": MAIN}), stdout=subprocess.PIPE, text=True, timeout=90
    ).stdout.split()[-1]
    root = psutil.Process(harness._pids[node])
    harness._kill_all([root, *root.children(recursive=True)])
    deadline = time.time() + 20
    while (total := get(ledger.deposit.remote(0))) != 100 and time.time() < deadline:
        time.sleep(0.5)
    return differs(total, 100)


run(main)
