# Bug F351: fixed.
"""In each round C fills a folder, which the task moves to a temporary one. A replay copies it, so each round also has
the files of those before. Right: each has its own."""

from harness import *
from tools.pauses import *
import ctypes
import gc


def cwrite(p, t, mode=b"w"):
    c = ctypes.CDLL(None)
    c.fopen.restype = ctypes.c_void_p
    f = c.fopen(p.encode(), mode)
    if not f:
        raise OSError("C cannot create " + p)
    c.fputs(t.encode(), ctypes.c_void_p(f))
    c.fclose(ctypes.c_void_p(f))


@ray.remote
def job(root, pause):
    got = []
    with tempfile.TemporaryDirectory(dir=root) as t:
        for i in range(3):
            ctypes.CDLL(None).mkdir(f"{root}/out".encode(), 0o777)
            cwrite(f"{root}/out/p{i}", "x")
            shutil.move(f"{root}/out", f"{t}/{i}")
            got.append([j for j in range(3) if ctypes.CDLL(None).access(f"{t}/{i}/p{j}".encode(), 0) == 0])
    pause()
    return got


def main():
    start(1)
    ref = job.remote(str(folder("work")), pause := Pause(folder("pause")))
    pause.kill_worker()
    return differs("what C found", outcome(ref, 10), [[0], [1], [2]])


run(main)
