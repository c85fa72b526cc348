# Bug F1300: fixed.
"""With no fault, two threads call a C function that keeps the GIL: it reads a counter, writes a record at that place,
and stores the counter plus one. The GIL was released inside the write, so records were written over. Right: 200
records."""

import ctypes
from concurrent.futures import ThreadPoolExecutor

from tools.answers import *

SOURCE = """
#include <fcntl.h>
#include <unistd.h>
static int file; static long count;
void begin(const char *path) { file = open(path, O_RDWR | O_CREAT, 0600); count = 0; }
long add(void) { long place = count; pwrite(file, &place, 8, place * 8); count = place + 1; return place; }
"""


def fill(library, path, threads):
    store = ctypes.PyDLL(library)  # It keeps the GIL, as an extension does.
    store.begin(path.encode())
    with ThreadPoolExecutor(threads) as pool:
        places = list(pool.map(lambda _: store.add(), range(200)))
    return len(set(places)), os.path.getsize(path) // 8


def main():
    start()
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library := f"{DIR}/store.so"], input=SOURCE, text=True, check=True
    )
    threads = 1 if CONTROL else 2
    assert fill(library, f"{DIR}/plain", threads) == (200, 200)
    return differs(answer(ray.remote(fill).remote(library, f"{DIR}/records", threads), 120), (200, 200))


run(main)
