# Bug O2302: fixed.
"""A submitted script forks three children in turn, and each appends a line. As it ends, a finalizer appends one more
and forks another child, and then its node dies. It had given up its snapshots for that, and ran again from its start.
Each line should be there once."""

from tools.commands import *

JOB = """
    import ctypes, multiprocessing, os

    libc = ctypes.CDLL(None)

    def append(line):
        with open("lines", "a") as file:
            print(line, file=file)

    def append_in_child(line):
        (child := multiprocessing.get_context("fork").Process(target=lambda: (append(line), os._exit(0)))).start()
        child.join()

    class Slow:
        def __del__(self):
            append(3)
            append_in_child(4)
            libc.symlink(b".", b"ending")
            while libc.access(b"killed", 0):
                libc.usleep(20_000)

    for number in range(3):
        append_in_child(number)
    slow = Slow()
"""


def main():
    up()
    job = command("submit", "--dir", DIR, script("job.py", JOB))[1].strip()
    assert until((WORK / "ending").exists, 60)
    kill(node_of("actors", "SubmittedScript"))
    (WORK / "killed").touch()
    return differs((command("wait", "--dir", DIR, job)[0], lines("lines")), (0, list("01234")))


run(main)
