# Bug O2: fixed.
"""The first `upwell up` is interrupted, but its nodes come up and a script uses them. The next `upwell up`, which
should only restart what is down, erases the cluster. The detached actor should still have its total. (Or the first
leaves no cluster to use.)"""

from tools.commands import *

USE = """
    import sys
    import upwell as ray

    @ray.remote
    class Ledger:
        total = 0

        def add(self, amount):
            self.total += amount
            return self.total

    ray.init("auto", namespace="books")
    ledger = Ledger.options(name="ledger", lifetime="detached", get_if_exists=True).remote()
    print(ray.get(ledger.add.remote(int(sys.argv[1])), timeout=20))
"""


def nodes_started():
    return sum("--listen" in " ".join(p.info["cmdline"] or ()) for p in psutil.process_iter(["cmdline"]))


def add(amount):
    return finish(launch(sys.executable, script("use.py", USE), amount), 40)[1].strip()


def main():
    first = launch(UPWELL, "up", "--nodes", 3, "--cpus", 1)
    until(lambda: nodes_started() >= 3)
    if not CONTROL:
        time.sleep(0.02)
        first.send_signal(signal.SIGINT)
    finish(first)
    time.sleep(3)
    if add(42) != "42":
        print("the first command left no cluster that takes work")
        return CONTROL
    status, _, _ = command("up", "--nodes", 3, "--cpus", 1)
    total = add(0)
    print(f"the second `up` gave status {status}; the ledger has {total}, expected 42")
    return total != "42"


run(main)
