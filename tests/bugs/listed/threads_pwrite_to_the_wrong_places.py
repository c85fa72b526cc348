# Bug F2100: fixed.
"""With no fault, a task's threads fill one file by `os.pwrite`. Blocks landed at each other's offsets."""

from _tools import *

BLOCKS, SIZE = 400, 4096


def block(number):
    return b"%08d" % number * (SIZE // 8)


@ray.remote
def download(path, threads):
    from concurrent.futures import ThreadPoolExecutor

    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
    with ThreadPoolExecutor(threads) as pool:
        total = sum(pool.map(lambda n: os.pwrite(descriptor, block(n), n * SIZE), range(BLOCKS)))
    os.close(descriptor)
    return total


def main():
    cluster()
    path, seen, data = Path(SHARED, "data"), None, b""
    done = download.remote(str(path), 1 if CONTROL else 4)
    while seen != data and not ray.wait([done], timeout=40)[0]:  # Each write of a thread waits for a snapshot.
        seen, data = data, path.read_bytes()
    total, data = answer(done, 1), path.read_bytes()
    wrong = sum(data[n * SIZE : (n + 1) * SIZE] != block(n) for n in range(BLOCKS))
    return differs({"written": total, "wrong blocks": wrong}, {"written": BLOCKS * SIZE, "wrong blocks": 0})


run(main)
