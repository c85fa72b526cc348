# Bug O2: fixed.
"""The first `upwell up` of one node is suspended as that node starts. The node is used, and is later killed. Once
resumed, `up` takes that for a failure to start, and removes the cluster. What was stored should stay."""

from tools.commands import *

SLOW_START = f"""
    import os, sys, time
    while "--machine=node-1" in sys.argv and not os.path.exists({str(WORK / "go")!r}):
        time.sleep(0.05)
"""
USE = """
    import ray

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
    variables = os.environ | {"PYTHONPATH": str(WORK)}
    first = launch(UPWELL, "up", "--dir", DIR, "--nodes", 1, "--cpus", 1, env=variables)
    assert until(Path(DIR, "run", "node-1.json").exists)
    first.send_signal(signal.SIGSTOP)
    (WORK / "go").touch()
    assert until(lambda: command("run", "--dir", DIR, script("use.py", USE))[:2] == (0, "lost\n"))
    (node,) = psutil.Process(first.pid).children()
    node.kill()
    assert until(lambda: node.status() == psutil.STATUS_ZOMBIE and node.num_threads() == 1)
    first.send_signal(signal.SIGKILL if CONTROL else signal.SIGCONT)
    finish(first)
    up(1, 1)
    return differs(command("run", "--dir", DIR, "use.py")[1], "kept\n")


run(main)
