# Bug R7156: fixed.
"""LOST actor; one death. An async actor awaits a task, and has a thread that reports its version to another actor.
The task ends while the actor is being recovered. The recovery ends in `ActorDiedError`: "one of its threads or tasks
made a different call". Right: it goes on, and the reports only go up. With `--groups` it has no thread, and a second
concurrency group answers callers instead: "its reply was different".
"""

from tools.lost_actors import *

import asyncio
import threading

HAS_GROUPS = "--groups" in sys.argv


@ray.remote
def train(until):
    time.sleep(max(until - time.time(), 0))
    return 1


@ray.remote(num_cpus=0)
class Board:
    def __init__(self):
        self.versions = []

    def report(self, version):
        self.versions.append(version)

    def read(self):
        return self.versions


@ray.remote(num_cpus=0, concurrency_groups={"questions": 10})
class Policy:
    def __init__(self, board):
        self.board, self.version = board, 0
        if not HAS_GROUPS:
            threading.Thread(target=self.report, daemon=True).start()

    def report(self):
        while True:
            self.board.report.remote(self.version)
            time.sleep(0.2)

    async def update(self, refs):
        self.version += await refs[0]

    async def act(self):
        await asyncio.sleep(0.001)
        return self.version


def main():
    start()
    boards = [Board.options(**on(0)).remote() for _ in range(4)]
    policies, lost = [Policy.options(**on(1)).remote(it) for it in boards], 0
    get([it.act.remote() for it in policies])
    node, until = node_of("actors", "Policy"), time.time() + 3
    trained = train.options(**on(2)).remote(until + 0.8)
    updates = [it.update.remote([trained]) for it in policies]
    while time.time() < until - 1.5:
        get([it.act.remote() for it in policies])
        time.sleep(0.01)
    while time.time() < until:
        if HAS_GROUPS:
            get([it.act.options(concurrency_group="questions").remote() for it in policies])
        time.sleep(0.05)
    lose_in_silence(node)
    for policy, board, update in zip(policies, boards, updates):
        try:
            get(update, 90)
            version, versions = get([policy.act.remote(), board.read.remote()])
            lost += version != 1 or versions != sorted(versions)
        except ray.exceptions.RayError as error:
            lost += 1
            print(f"{type(error).__name__}: {error}")
    print(f"{lost} of {len(policies)} actors were lost")
    return lost


run(main)
