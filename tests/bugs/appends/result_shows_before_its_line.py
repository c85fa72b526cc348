# Bug F7031: fixed.
"""LOST data, in silence, until the machine is back. One ordinary fault: it dies between a save and a write. This is
F3400, which has no expected failure. A task appends twenty lines and returns. Its result is saved with the last ten,
and its machine dies before the node has written those. The driver gets the result, no disk has the lines, and
nothing warns. Right: the result waits or the task is run again, or at least the driver is told of the file. The disk
is frozen for 1.5 s to widen the moment. Ten kills at random moments of two other loads missed it. The control kills
nothing.
"""

from tools.ext4_machines import *


@ray.remote
def play():
    log = os.open(f"{LOCAL}/trace", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    for step in range(20):
        os.write(log, b"%d\n" % step)
        if step == 9:
            pause_at("middle")
            time.sleep(1)
    return "done"


def main():
    machines()
    task = play.options(**on(2)).remote()
    reached("middle"), release("middle")
    time.sleep(0.5)
    sh(f"fsfreeze -f {disk(2)}")  # This only widens the moment between the save and the write.
    time.sleep(1.5)
    if not CONTROL:
        harness._kill_all(family(2))
    sh(f"fsfreeze -u {disk(2)}")
    result = outcome(task)
    time.sleep(10)
    lines = {line for n in (2, 3) for path in disk(n).glob("trace") for line in path.read_text().split()}
    return differs("the result, and the lines on any disk 10 s later", (result, len(lines)), ("done", 20))


run(main)
