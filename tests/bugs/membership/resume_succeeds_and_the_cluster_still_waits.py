# Bug O1216: fixed.
"""Three pods of four lose their volumes at once. `upwell resume` prints "The cluster has gone on from the disks that it
has" and exits with 0, but the cluster has not: it has no leader, and `status` asks for `resume` again. It is a race,
which seems to need a death that the old leader had proposed.

Promise: operating.md, "When the cluster waits for you"; D32. Right answer: the wait is over when the command says so.
`--control` repeats the command."""

from tools.stateful_set import *


def main():
    pods = Pods(4)
    pods.delete(1, 2, 3, grace=0)
    for n in 1, 2, 3:
        pods.lose_volume(n)
        pods.start(n)
    assert until(lambda: "upwell resume" in pods.upwell("status")[1])
    status, said = pods.upwell("resume")
    assert status == 0, said
    for _ in range(3):
        time.sleep(7)
        CONTROL and pods.upwell("resume")
    print(waiting := json.loads(pods.upwell("status", "--json")[1])["waiting"])
    print(f"{last_line(said)!r}, and 20 s later it {'still waits' if waiting else 'runs'}")
    return waiting


run(main)
