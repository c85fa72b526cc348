# Bug F4301: fixed.
"""An actor's machine dies as its commit is synced to a WAL, before the index has it. Another actor finds it not made,
and dies before it has written over those frames. SQLite then rebuilds the index from them. Right: 3."""

import contextlib
import sqlite3

import harness
from harness import *
from upwell.util.scheduling_strategies import NodeAffinitySchedulingStrategy

PATH = f"{DIR}/counts.db"


@ray.remote(num_cpus=0)
class Counter:
    def __init__(self, path):
        self.db = sqlite3.connect(path, timeout=60)
        self.db.execute("select * from counter").fetchall()

    def add(self):
        with self.db:
            self.db.execute("update counter set n = n + 1")

    def pid(self):
        return os.getpid()


def tamper(pid, how):
    command = ["strace", "-o/dev/null", f"-p{pid}", f"-P{PATH}-wal", f"-einject={how}"]
    tracer = subprocess.Popen(command, stderr=subprocess.PIPE)
    tracer.stderr.readline()
    return tracer


def main():
    start(3, 2)
    with contextlib.closing(sqlite3.connect(PATH)) as db:
        db.executescript("pragma journal_mode = wal; create table counter (n); insert into counter values (0)")
    _, stays, dies = harness._pids
    first, second = (
        Counter.options(scheduling_strategy=NodeAffinitySchedulingStrategy(node, soft=True)).remote(PATH)
        for node in (dies, stays)
    )
    get(first.add.remote())
    if CONTROL:
        refs = [first.add.remote(), second.add.remote()]
    else:
        pids, size = get([first.pid.remote(), second.pid.remote()]), os.path.getsize(f"{PATH}-wal")
        holder, killer = tamper(pids[0], "fdatasync:delay_exit=20s"), tamper(pids[1], "pwrite64:error=EIO:signal=KILL")
        refs = [first.add.remote()]
        until(lambda: os.path.getsize(f"{PATH}-wal") >= size + 2 * 4096)  # Its page, and the frame that commits.
        refs.append(second.add.remote())
        time.sleep(0.5)
        psutil.Process(harness._pids[dies]).suspend()
        os.kill(pids[0], signal.SIGKILL)
        holder.kill()
        killer.wait(60)
        kill(dies)
    get(refs)
    with contextlib.closing(sqlite3.connect(PATH)) as db:
        return differs(db.execute("select n from counter").fetchone()[0], 3)


run(main)
