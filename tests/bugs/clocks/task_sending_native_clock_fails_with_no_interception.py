# Bug R8: open.
# Symptom: "got NondeterminismError"
"""On nodes without interception, a task gives an actor the time as C code reads it. Its worker is then killed, and its
replay reads another. It should return the time that the actor has."""

import ctypes

from tools.tallies import *


@ray.remote(num_cpus=0)
class Diary:
    def write(self, entry):
        self.entry = entry

    def read(self):
        return getattr(self, "entry", None)


@ray.remote
def stamp(diary, over):
    ctypes.CDLL(None).clock_gettime(time.CLOCK_REALTIME, now := (ctypes.c_long * 2)())
    ray.get([diary.write.remote((os.getpid(), list(now))), *over])
    return list(now)


@ray.remote(num_cpus=0)
def await_file(path):
    with ray.unrecorded(saves=False):
        until(Path(path).exists)


def main():
    os.environ["UPWELL_NET"] = "on" if CONTROL else "off"
    start()
    diary, flag = Diary.remote(), f"{new_scratch()}/over"
    result = stamp.remote(diary, [await_file.remote(flag)])
    pid, first = until(lambda: get(diary.read.remote()))
    os.kill(pid, signal.SIGKILL)
    Path(flag).touch()
    return differs(answer(result), first)


run(main)
