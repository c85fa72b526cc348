# Bug F11: fixed.
"""A task's child writes random bytes to a file, and says what it wrote. Its worker keeps dying, and the child was begun
again each time. Right: the file has what the child says, and its table has each line once."""

from tools.kill_storm import *

import hashlib

CHILD = f"""
import hashlib, os, random
digest = hashlib.md5()
with open("video", "wb", buffering=0) as video:
    for row in range({ROWS}):
        for _ in range(200):
            digest.update(frame := os.urandom(random.randrange(1, 999)))
            video.seek(0, os.SEEK_END)
            video.write(frame)
        with open("table", "a") as table:
            print(row, file=table)
print(digest.hexdigest())
"""


def record():
    said = subprocess.check_output([sys.executable, "-c", CHILD], text=True).strip()
    return said == hashlib.md5(Path("video").read_bytes()).hexdigest()


def main():
    start(1)
    return differs("outcome", through_deaths("video", record), (True, [*map(str, range(ROWS))]))


run(main)
