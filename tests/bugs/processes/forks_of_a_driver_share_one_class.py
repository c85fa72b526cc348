# Bug G2455: fixed.
"""A launcher that has connected forks three trials. Each sets `Config.lr`, and files a `Config()` with one actor. The
filed ones all took the last trial's rate. A class with no data must still be one. The control's launcher has not
connected."""

import dataclasses
import multiprocessing

from harness import *


class Config:
    lr = 0


@dataclasses.dataclass
class Task:
    name: str


@ray.remote
class Board:
    def __init__(self):
        self.filed = []

    def add(self, config, task):
        self.filed.append((config, task))
        return [(config.lr, its_task == task) for config, its_task in self.filed]


def trial(address, lr):
    ray.init(address, namespace="sweep")
    Config.lr = lr
    board = Board.options(name="board", lifetime="detached", get_if_exists=True).remote()
    return get(board.add.remote(Config(), Task("walk")))


def main():
    address = up(1)
    if not CONTROL:
        ray.init(address)
    with multiprocessing.get_context("fork").Pool(1, maxtasksperchild=1) as pool:
        got = [pool.apply(trial, (address, lr)) for lr in (1, 2, 3)][-1]
    return differs(got, [(1, True), (2, True), (3, True)])


run(main)
