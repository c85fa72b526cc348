# Bug G2455: fixed.
"""A launcher that never connects forks three trials. Each connects, sets `Config.lr`, and files a `Config()` with one
actor. The filed ones all take the last trial's rate. In the control the trials have keys of their own."""

import multiprocessing

from harness import *


class Config:
    lr = 0


@ray.remote
class Board:
    def __init__(self):
        self.configs = []

    def add(self, config):
        self.configs.append(config)
        return [it.lr for it in self.configs]


def trial(address, lr):
    if CONTROL:
        multiprocessing.current_process().authkey = os.urandom(32)
    ray.init(address, namespace="sweep")
    Config.lr = lr
    board = Board.options(name="board", lifetime="detached", get_if_exists=True).remote()
    return get(board.add.remote(Config()))


def main():
    address = up(1)
    with multiprocessing.get_context("fork").Pool(1, maxtasksperchild=1) as pool:
        return differs([pool.apply(trial, (address, lr)) for lr in (1, 2, 3)][-1], [1, 2, 3])


run(main)
