# Bug R4300: fixed.
"""A task that asks for a snapshot with every output changes files by values that no replay can repeat, and its worker
is killed meanwhile. Right: the files have just the values that it returns."""

import ctypes
import mmap

from harness import *


def append(folder, value):
    with open(folder / "log", "a") as log:
        log.write(f"{value:010}\n")


def make_file(folder, value):
    (folder / str(value)).write_text("")


def make_folder(folder, value):
    (folder / str(value)).mkdir()


def work(change, folder, pid):
    pid.write_text(str(os.getpid()))
    page = mmap.mmap(-1, 4096, flags=mmap.MAP_PRIVATE, prot=mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
    page.write(b"\x0f\x31\xc3")  # rdtsc; ret
    read_counter, values = ctypes.CFUNCTYPE(ctypes.c_uint32)(ctypes.addressof(ctypes.c_char.from_buffer(page))), []
    for _ in range(60):
        values.append(read_counter())
        change(folder, values[-1])
        time.sleep(0.02)
    return values


def shown(folder):
    names = os.listdir(folder)
    return list(map(int, (folder / "log").read_text().split() if names == ["log"] else names))


def count_strays(change):
    folder, pid = Path(new_scratch()), Path(new_scratch(), "pid")
    ref = ray.remote(checkpoint="every_output")(work).remote(change, folder, pid)
    until(lambda: len(shown(folder)) >= 20)
    if not CONTROL:
        os.kill(int(pid.read_text()), signal.SIGKILL)
    return len(set(get(ref)) ^ set(shown(folder)))


def main():
    start()
    return differs([count_strays(change) for change in (append, make_file, make_folder)], [0, 0, 0])


run(main)
