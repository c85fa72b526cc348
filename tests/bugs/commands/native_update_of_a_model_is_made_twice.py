# Bug F800: open, now and then.
# Symptom: "got 3, expected 2"
"""A plain actor's call reads a file natively and writes it afresh, as XGBoost does to add a round to a model. Its
worker is killed before the reply. The call then reads what it had written, and adds again. It should add once."""

import ctypes

from _tools import *


def transfer(function, mode, rounds):
    libc = ctypes.CDLL(None)
    libc.fopen.restype = ctypes.c_void_p
    file = ctypes.c_void_p(libc.fopen(f"{DIR}/model".encode(), mode))
    libc[function](ctypes.byref(rounds), 1, 1, file)
    libc.fclose(file)
    return rounds.value


@ray.remote
class Trainer:
    def pid(self):
        return os.getpid()

    def add_round(self, rest_s):
        rounds = transfer("fwrite", b"wb", ctypes.c_byte(transfer("fread", b"rb", ctypes.c_byte()) + 1))
        time.sleep(rest_s)
        return rounds


def main():
    start()
    (model := Path(DIR, "model")).write_bytes(b"\0")
    trainer = Trainer.remote()
    pid, _ = get([trainer.pid.remote(), trainer.add_round.remote(0)])
    second = trainer.add_round.remote(3)
    assert until(lambda: model.read_bytes() == b"\2")
    time.sleep(0.5)
    os.kill(pid, signal.SIGKILL)
    return differs(get(second), 2)


run(main)
