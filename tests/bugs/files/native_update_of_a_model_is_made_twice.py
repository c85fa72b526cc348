# Bug F800: fixed.
"""Calls and tasks read a file natively and write it afresh, as XGBoost does to add a round to a model. Their workers
are killed before they return. They then read what they had written, and added again. Each should add once, whether it
reads in its own thread or a library's, and writes natively or by Python."""

import ctypes

from tools.commands import *


def in_own_thread(libc, function, argument):
    libc[function](argument)


def in_librarys_thread(libc, function, argument):
    libc.pthread_create(ctypes.byref(thread := ctypes.c_ulong()), None, libc[function], argument)
    libc.pthread_join(thread, None)


def open_stream(path, mode):
    libc = ctypes.CDLL(None)
    libc.fopen.restype = ctypes.c_void_p
    return libc, ctypes.c_void_p(libc.fopen(bytes(path), mode))


def by_stream(path, rounds):
    libc, file = open_stream(path, b"wb")
    libc.fputc(rounds, file)
    libc.fclose(file)


def by_python(path, rounds):
    path.write_bytes(bytes([rounds]))


def add_round(path, call, write, stalls):
    libc, file = open_stream(path, b"rb")
    call(libc, "fgetc", file)  # That fills its buffer.
    libc.fseek(file, ctypes.c_long(-1), os.SEEK_CUR)
    rounds = libc.fgetc(file) + 1
    libc.fclose(file)
    write(path, rounds)
    with ray.unrecorded(saves=True):
        if stalls and libc.symlink(b"%d" % libc.getpid(), b"%s.stalled" % bytes(path)) == 0 and not CONTROL:
            while not os.path.exists(f"{path}.killed"):
                time.sleep(0.02)
    return rounds


@ray.remote(num_cpus=0)
class Trainer:
    def pid(self):
        """So that it has had an image with a reply."""
        return os.getpid()

    def add_round(self, *args):
        return add_round(*args)


def in_actor():
    get((trainer := Trainer.remote()).pid.remote())
    return lambda *args: trainer.add_round.remote(*args)


def in_task():
    return ray.remote(add_round).remote


def main():
    start()
    wrong = {}
    for job in in_actor, in_task:
        for call in in_own_thread, in_librarys_thread:
            for write in by_stream, by_python:
                (model := Path(DIR, "-".join(it.__name__ for it in (job, call, write)))).write_bytes(b"\0")
                add = job()
                get(add(model, call, write, False))
                second = add(model, call, write, True)
                assert until(lambda: os.path.lexists(f"{model}.stalled"))  # noqa: B023
                if not CONTROL:
                    os.kill(int(os.readlink(f"{model}.stalled")), signal.SIGKILL)
                Path(f"{model}.killed").touch()
                if (found := [get(second), *model.read_bytes()]) != [2, 2]:
                    wrong[model.name] = found
    return differs(wrong, {})


run(main)
