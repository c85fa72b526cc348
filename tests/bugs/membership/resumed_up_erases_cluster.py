# Bug O2: fixed.
"""The first `upwell up` is suspended while one node is slow to start, and the others are used meanwhile. That node
then fails, and `up`, once resumed, removes the whole cluster. What was stored should stay."""

from tools.commands import *

SLOW_START = f"""
    import os, sys, time
    if "--machine=node-4" in sys.argv:
        os.mkdir({str(WORK / "slow")!r})
        while not os.path.exists({str(WORK / "fail")!r}):
            time.sleep(0.05)
        os._exit(3)
"""
USE = """
    import sys, ray

    @ray.remote
    class Box:
        value = "lost"

        def swap(self, value):
            self.value, old = value, self.value
            return old

    box = Box.options(name="box", namespace="team", lifetime="detached", get_if_exists=True).remote()
    print(ray.get(box.swap.remote("kept")))
"""


def main():
    script("sitecustomize.py", SLOW_START)
    first = launch(UPWELL, "up", "--dir", DIR, "--cpus", 1, env=os.environ | {"PYTHONPATH": str(WORK)})
    assert until((WORK / "slow").exists)
    first.send_signal(signal.SIGSTOP)
    assert command("run", "--dir", DIR, script("use.py", USE))[:2] == (0, "lost\n")
    (WORK / "fail").touch()
    first.send_signal(signal.SIGKILL if CONTROL else signal.SIGCONT)
    finish(first)
    up(4, 1)
    _, out, _ = command("run", "--dir", DIR, "use.py")
    print(f"got {out!r}, expected kept")
    return out != "kept\n"


run(main)
