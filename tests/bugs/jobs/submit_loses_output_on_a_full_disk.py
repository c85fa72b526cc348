# Bug O70: fixed.
"""A submitted script fills the temporary folder's disk, prints, and ends. Its last output is lost, or it never ends.
All of the output should arrive."""

import platform

from tools.commands import *

EXIT_GROUP = 231 if platform.machine() == "x86_64" else 94
JOB = """
    import ctypes, sys, tempfile, time

    libc = ctypes.CDLL(None)
    filler = libc.creat(tempfile.gettempdir().encode() + b"/filler", 0o600)
    libc.write(filler, bytes(8 << 20), 8 << 20)
    print("x" * 30_000)
    time.sleep(0.3)
    print("done")
    if sys.argv[1:]:
        libc.syscall(int(sys.argv[1]), 0)
"""


def main():
    (small := WORK / "small").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m,mode=700", "tmpfs", small], check=True)
    command("up", "--dir", DIR, "--nodes", 1, env=os.environ | {"TMPDIR": str(small)})
    got = []
    for words in [EXIT_GROUP], []:
        status, out, _ = command("submit", "--wait", "--dir", DIR, script("job.py", JOB), *words, timeout=20)
        got.append((status, len(out), (small / "filler").exists()))
        (small / "filler").unlink(missing_ok=True)
    subprocess.run(["umount", "--lazy", small], check=True)
    return differs(got, [(0, 30_006, True)] * 2)


run(main)
