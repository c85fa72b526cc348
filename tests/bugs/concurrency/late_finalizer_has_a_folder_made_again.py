# Bug O2302: fixed.
"""A submitted script names a folder by a native draw. A finalizer that another module keeps appends a line as the
interpreter ends, when no snapshot can be taken, and then its node dies. It ran again, and silently made a second
folder. It should leave one, and either print that name or fail."""

from tools.commands import *

JOB = """
    import ctypes, os

    libc = ctypes.CDLL(None)

    class Slow:
        def __del__(self, mark=libc.symlink, look=libc.access, sleep=libc.usleep, write=libc.write):
            write(self.log, b"closed", 6)
            mark(b".", b"ending")
            while look(b"killed", 0):
                sleep(20_000)

    ctypes.slow = Slow()
    ctypes.slow.log = libc.open(b"log", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
    libc.getentropy(key := ctypes.create_string_buffer(6), 6)
    libc.mkdir(f"made/{key.raw.hex()}".encode(), 0o700)
    print(key.raw.hex())
"""


def main():
    up()
    (WORK / "made").mkdir()
    job = command("submit", "--dir", DIR, script("job.py", JOB))[1].strip()
    assert until((WORK / "ending").exists, 60)
    made = os.listdir(WORK / "made")
    kill(node_of("actors", "SubmittedScript"))
    (WORK / "killed").touch()
    status, printed, errors = command("wait", "--dir", DIR, job)
    print(status, errors)
    is_clear = printed.split() == made if status == 0 else "was run again after a failure" in errors
    return differs((is_clear, os.listdir(WORK / "made"), lines("log")), (True, made, ["closed"]))


run(main)
