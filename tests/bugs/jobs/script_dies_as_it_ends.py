# Bug O2302: fixed.
"""A submitted script with a thread names a folder by a native draw, and its node dies while its interpreter is ending.
It had given up its snapshots by then, so it ran again and made a second folder. It should leave one."""

from tools.commands import *

JOB = """
    import ctypes, os, threading

    libc = ctypes.CDLL(None)

    class Slow:
        def __del__(self, mark=libc.symlink, look=libc.access, sleep=libc.usleep):
            mark(b".", b"ending")
            while look(b"killed", 0):
                sleep(20_000)

    threading.Thread(target=int).start()
    libc.getentropy(key := ctypes.create_string_buffer(6), 6)
    os.mkdir(f"made/{key.raw.hex()}")
    print(key.raw.hex())
    ctypes.slow = Slow()
"""


def main():
    up()
    path = script("job.py", JOB)
    (WORK / "made").mkdir()
    job = command("submit", "--dir", DIR, path)[1].strip()
    assert until((WORK / "ending").exists, 60)
    kill(node_of("actors", "SubmittedScript"))
    (WORK / "killed").touch()
    return differs(command("wait", "--dir", DIR, job)[1].split(), os.listdir(WORK / "made"))


run(main)
