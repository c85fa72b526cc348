# Bug K671: fixed.
"""A submitted script talks to a child that draws numbers, and reports each to an actor. Its worker dies. It had no
savepoint, so the child began again. Right: the child goes on, and what it then prints is in the job's output."""

from tools.commands import *

JOB = """
    import os, subprocess, sys, upwell

    ledger = upwell.get_actor("ledger", namespace="test")
    SCRIPT = 'while read word; do all="$all $(date +%N)"; echo $all; done; echo ended with $all >&2'
    child = subprocess.Popen(SCRIPT, shell=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    goes_on = True
    while goes_on:
        child.stdin.write(b"\\n")
        goes_on = upwell.get(ledger.add.remote(os.read(child.stdout.fileno(), 1 << 16).split()[-1].decode()))
    child.stdin.close()
    child.wait()
"""


@ray.remote(num_cpus=0)
class Ledger:
    def __init__(self):
        self.numbers, self.is_open = [], True

    def add(self, number):
        self.numbers.append(number)
        return self.is_open

    def read(self, closes=False):
        self.is_open &= not closes
        return self.numbers


def main():
    start(1)
    ledger = Ledger.options(name="ledger", namespace="test").remote()
    get(ledger.read.remote())
    job = launch(UPWELL, "submit", "--wait", "--dir", DIR, script("job.py", JOB))
    assert until(lambda: len(get(ledger.read.remote())) > 3, 90)
    shell = next(it for it in psutil.process_iter(["cmdline"]) if "while read" in str(it.info["cmdline"]))
    if not CONTROL:
        shell.parent().kill()
    count = len(get(ledger.read.remote()))
    until(lambda: len(get(ledger.read.remote())) > count + 3, 60)
    get(ledger.read.remote(closes=True))
    status, *output = finish(job, 60)
    print(*output)
    return differs((status, f"ended with {' '.join(get(ledger.read.remote()))}" in "".join(output)), (0, True))


run(main)
