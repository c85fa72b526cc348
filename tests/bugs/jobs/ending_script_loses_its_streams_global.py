# Bug O2302: fixed.
"""A submitted script with snapshots has a `sys.stdout` that copies to a global file. That global was let go ahead of
the last snapshot, and the script ended with 120. It should end well, and the copy be whole."""

from tools.commands import *

JOB = """
    import ctypes, os, sys

    class Tee:
        def write(self, text):
            copy.write(text)
            return sys.__stdout__.write(text)

        def flush(self):
            copy.flush()

    ctypes.CDLL(None).getentropy(key := ctypes.create_string_buffer(6), 6)
    os.mkdir(key.raw.hex())
    copy, sys.stdout = open("copy", "w"), Tee()
    print("done")
"""


def main():
    up()
    status, printed, _ = command("submit", "--dir", DIR, "--wait", script("job.py", JOB))
    return differs((status, printed.split()[-1:], lines("copy")), (0, ["done"], ["done"]))


run(main)
