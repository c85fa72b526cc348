# Bug F11: fixed.
"""A command makes a file on its machine's own disk by `openat2`. Nothing saw that, nor what one does by `io_uring`, so
the file stayed behind when the machine died. Right: it is there, and the command has had to do without a ring."""

from tools.own_disks import *

COMMAND = """
import ctypes, os
OPENAT2, IO_URING_SETUP, AT_FDCWD, size = 437, 425, -100, ctypes.c_size_t
call = ctypes.CDLL(None, use_errno=True).syscall
call(OPENAT2, AT_FDCWD, b"ma" b"de", (ctypes.c_uint64 * 3)(os.O_CREAT | os.O_WRONLY, 0o644), size(24))
print(call(IO_URING_SETUP, 1, ctypes.create_string_buffer(120)))
"""


@ray.remote(checkpoint="pickle_every_call")
class Maker:
    def make(self):
        os.chdir(OWN)
        return int(subprocess.check_output([sys.executable, "-Sc", COMMAND]))

    def has_file(self):
        return (OWN / "made").exists()


def main():
    start_machines()
    maker = on(4, Maker).remote()
    ring = get(maker.make.remote())
    kill_machine(4)
    return differs((ring, outcome(maker.has_file.remote(), 90)), (-1, True))


run(main)
