# Bug K254: fixed.
"""A task's library writes its PID to a new locked file, unless that has one. The task tells an actor what is there, or
makes the file private. Its next attempt undid the write, and the mode with it. Right: both stay."""

import ctypes
import fcntl

from harness import *
from tools.checkpoints import *
from tools.stalling import await_kill, kill_stalled


@ray.remote(num_cpus=0)
class Book:
    def note(self, text=None):
        return vars(self).setdefault("text", text)


@ray.remote
def write(path, book):
    library, text = ctypes.CDLL(None), ctypes.create_string_buffer(8)
    file = library.open(path, os.O_RDWR | os.O_CREAT, 0o644)
    library.flock(file, fcntl.LOCK_EX)
    if not library.read(file, text, 8):
        text.raw = b"%8d" % library.getpid()
        library.write(file, text, 8)
    ray.get(book.note.remote(text.raw)) if book else os.chmod(path, 0o600)
    if not CONTROL and library.symlink(b"%d" % library.getpid(), path + b".stalled") == 0:
        await_kill(library, path + b".stalled")
    library.close(file)


def main():
    start()
    book, told, private = Book.remote(), Path(DIR, "told"), Path(DIR, "private")
    for path, listener in (told, book), (private, None):
        written = write.remote(bytes(path), listener)
        if not CONTROL and until(lambda path=path: os.path.lexists(f"{path}.stalled")):
            kill_stalled(f"{path}.stalled")
        get(written)
    return differs([told.read_bytes(), private.stat().st_mode & 0o777], [get(book.note.remote()), 0o600])


run(main)
