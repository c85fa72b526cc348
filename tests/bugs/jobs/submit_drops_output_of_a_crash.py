# Bug O16: fixed.
"""A submitted script prints which file it is at, and has a segfault. `submit --wait` shows neither that line nor the
stack. It should show both, and the line only once."""

from tools.commands import *

JOB = """
    import ctypes, sys

    def decode():
        ctypes.string_at(0) if sys.argv[1] == "crash" else 1 / 0

    print("reading shard 17")
    decode()
"""


def main():
    up(1)
    status, out, said = command(
        "submit", "--wait", "--dir", DIR, script("job.py", JOB), "raise" if CONTROL else "crash"
    )
    return differs((status, out, "in decode" in said), (1, "reading shard 17\n", True))


run(main)
