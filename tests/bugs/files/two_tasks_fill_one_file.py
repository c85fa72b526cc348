# Bug F2: fixed.
"""Two tasks each fill their own half of one file, opened with "r+b". One's node dies. Its replay writes to a private
copy, which never becomes equal to the real file, so the rest of its half is lost. Right: all 20 bytes are in the
file."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
def fetch(i):
    return b"x"


@ray.remote
def fill(path, places):
    with open(path, "r+b") as file:
        for i in places:
            file.seek(i)
            file.write(ray.get(fetch.remote(i)))
            file.flush()
            if i == 2:
                pause()
    return "done"


def main():
    start()
    path = folder("data") / "blocks.bin"
    path.write_bytes(b"." * 20)
    first = fill.remote(path, range(10))
    pause.wait()
    get(fill.remote(path, range(10, 20)))
    pause.kill_node()
    return differs("result and file", (outcome(first), path.read_text()), ("done", "x" * 20))


run(main)
