# Bug F121: open, now and then.
# Symptom: "got 1, expected 2"
"""The command of a task with no retries keeps storing to a map. Its machine freezes, the task fails, and the script
stores a later value. Once the machine has thawed, the old command stores over that. Right: the later value stays."""

from tools.shared_folder import *


KEEP_STORING = """
import numpy, sys
stage = numpy.memmap(sys.argv[1])
while not stage[-1]:
    for _ in range(1000):
        stage[0] = 1
"""


@ray.remote(max_retries=0)
def work(path):
    subprocess.run([sys.executable, "-c", KEEP_STORING, path])


def main():
    _, doomed, _ = cluster()
    stage = np.memmap(path := f"{SHARED}/stage", mode="w+", shape=8192)
    done = on(doomed, work).remote(path)
    until(lambda: stage[0])
    send(frozen := processes_of(doomed)[::-1], signal.SIGSTOP)
    time.sleep(0.2)
    stage[-1] = 1
    answer(done, 100)
    stage[0] = 2
    send(frozen, signal.SIGCONT)
    time.sleep(2)
    return differs(int(stage[0]), 2)


run(main)
