# Bug F1312: fixed.
"""With no fault, a task's child sends 1 MB down a pipe by one blocking write. A snapshot of the task ended that after
64 kB. Right: it is whole."""

import ctypes

from tools.answers import *

SIZE_BYTES = 1 << 20


@ray.remote
def receive():
    source = f"import os; os.write(1, bytes({SIZE_BYTES}))"
    child = subprocess.Popen([sys.executable, "-c", source], stdout=subprocess.PIPE, bufsize=0)
    first = child.stdout.read(1)
    if not CONTROL:
        ctypes.CDLL(None).getentropy(ctypes.create_string_buffer(4), 4)
        ray.get(ray.remote(abs).remote(0))
    return len(first + child.communicate()[0])


def main():
    start(1)
    if is_short := get(receive.remote()) < SIZE_BYTES:
        print("the frame was cut short")
    return is_short


run(main)
