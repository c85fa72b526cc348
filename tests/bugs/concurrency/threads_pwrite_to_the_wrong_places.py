# Bug F2100: fixed.
"""With no fault, a task's threads fill one file by `os.pwrite`. Blocks landed at each other's offsets."""

from tools.shared_folder import *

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
    path = Path(SHARED, "data")
    total, data = answer(download.remote(str(path), 1 if CONTROL else 4), 40), path.read_bytes()
    wrong = sum(data[n * SIZE : (n + 1) * SIZE] != block(n) for n in range(BLOCKS))
    return differs({"written": total, "wrong blocks": wrong}, {"written": BLOCKS * SIZE, "wrong blocks": 0})


run(main)
