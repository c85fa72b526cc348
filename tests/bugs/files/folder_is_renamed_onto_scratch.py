# Bug F351: fixed.
"""A task renames a folder that C has filled onto a temporary one, where C reads it. A replay left that empty."""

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


def cread(p):
    c = ctypes.CDLL(None)
    fd = c.open(p.encode(), 0)
    if fd < 0:
        raise OSError("C cannot open " + p)
    b = ctypes.create_string_buffer(99)
    c.read(fd, b, 99)
    c.close(fd)
    return b.value.decode()


@ray.remote
def job(root, pause):
    got = []
    ctypes.CDLL(None).mkdir(f"{root}/out".encode(), 0o777)
    cwrite(f"{root}/out/a", "x")
    t = tempfile.mkdtemp(dir=root)
    os.rename(f"{root}/out", t)
    got.append(cread(f"{t}/a"))
    shutil.rmtree(t)
    pause()
    return got


def main():
    start(1)
    ref = job.remote(str(folder("work")), pause := Pause(folder("pause")))
    pause.kill_worker()
    return differs("what C found", outcome(ref, 10), ["x"])


run(main)
