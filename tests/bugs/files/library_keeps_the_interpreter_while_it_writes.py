# Bug F13: fixed.
"""A library adds rows in a thread of its own, and keeps the interpreter while it waits for that. So no output snapshot
could be taken, and a task whose worker died added them again. Right: each is there once."""

import ctypes

from harness import *
from tools.pauses import *


@ray.remote
def add_rows(path, pause):
    library, thread = ctypes.PyDLL(None), ctypes.c_ulong()
    library.fopen.restype = ctypes.c_void_p
    file = ctypes.c_void_p(library.fopen(bytes(path), b"a+"))
    for _ in range(3):
        library.fputs(b"x", file)
        library.pthread_create(ctypes.byref(thread), None, library.fflush, file)
        library.pthread_join(thread, None)
    pause()
    return library.fclose(file)


def main():
    start()
    done = add_rows.remote(path := folder("table") / "rows", pause := Pause(DIR))
    pause.kill_worker()
    return differs("rows", outcome(done) or path.read_text(), "xxx")


run(main)
