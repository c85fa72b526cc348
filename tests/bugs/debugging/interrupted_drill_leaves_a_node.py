# Bug O2: fixed.
"""`upwell run --drill` is interrupted while its cluster starts. It removes the cluster's folder, and leaves a node
running that nothing can find. It should end that."""

from tools.commands import *


def main():
    drill = launch(UPWELL, "run", "--drill", "--cpus", 1, script("idle.py", "import time\ntime.sleep(600)"))
    assert until(lambda: list(WORK.glob("tmp/*/cluster/node-1/id")))
    drill.terminate()
    finish(drill)

    def nodes():
        return [it.pid for it in psutil.process_iter(["cmdline"]) if "--id=00000001" in (it.info["cmdline"] or ())]

    until(lambda: not nodes(), 5)
    return differs(nodes(), [])


run(main)
