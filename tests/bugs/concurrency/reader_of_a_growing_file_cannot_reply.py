# Bug R7169: fixed.
"""ERROR in place of a result, after a long wait; no fault. A task has a thread pool, and reads the new lines of a 20
MB log that another process appends to every millisecond. Its first call waits, and it then raises
`NondeterminismError`: "it changed while the image was being written". A submitted script does the same, and an
actor's replies wait. Right: it goes on. With `--control` the writer has stopped. 0.2.0 went on after 27 s. R540
admits lasting obstacles, but no page names this one.
"""

from harness import *

from concurrent.futures import ThreadPoolExecutor

WRITER = """
import sys, time
with open(sys.argv[1], "ab", 0) as log:
    for _ in range(150_000):
        log.write(b"episode ended\\n")
        time.sleep(0.001)
"""


@ray.remote
def count(lines):
    return len(lines)


@ray.remote
def follow(path):
    with open(path, "rb") as log, ThreadPoolExecutor(1) as pool:
        log.seek(0, os.SEEK_END)
        pool.submit(time.sleep, 0.1).result()
        return [ray.get(count.remote(log.readlines(10_000))) for _ in range(3)]


def main():
    start()
    with open(path := os.path.join(tempfile.mkdtemp(dir=DIR), "episodes.log"), "wb") as log:
        log.write(os.urandom(10 << 20).hex().encode())
    if not CONTROL:
        subprocess.Popen([sys.executable, "-c", WRITER, path])
    began = time.time()
    try:
        print(f"{get(follow.remote(path), 120)} after {time.time() - began:.0f} s")
    except ray.exceptions.RayError as error:
        print(f"after {time.time() - began:.0f} s: {type(error).__name__}: {error}")
        return True


run(main)
