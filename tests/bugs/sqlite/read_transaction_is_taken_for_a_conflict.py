# Bug F2453: fixed.
"""A task reads its jobs in a read-only transaction on a WAL database, which lets others write meanwhile. Its worker is
killed. The jobs that were marked done since passed for a conflict. Right: each task reports all ten jobs."""

import sqlite3

from harness import *
from tools.pauses import *


def mark(path, job):
    with sqlite3.connect(path) as db:
        db.execute("update jobs set done = done + 1 where id = ?", [job])


@ray.remote
def work(path, pause, is_own):
    db = sqlite3.connect(path)
    db.execute("begin")
    jobs = [job for (job,) in db.execute("select id from jobs where not done")]
    for job in jobs:
        mark(path, job) if is_own else ray.get(ray.remote(mark).remote(path, job))
        if job == 5:
            pause()
    db.commit()
    return jobs


@ray.remote
def export(path, pause, _):
    db = sqlite3.connect(path)
    db.execute("begin")
    jobs = [job for (job,) in db.execute("select id from jobs where not done")]
    with open(f"{path}.txt", "a") as file:
        for job in jobs:
            print(job, file=file, flush=True)
            if job == 5:
                pause()
    db.commit()
    return jobs


def trial(name, task, is_own=False):
    path, pause = (place := folder(name)) / "jobs.db", Pause(place)
    with sqlite3.connect(path) as db:
        db.executescript("pragma journal_mode = wal; create table jobs (id integer primary key, done)")
        db.executemany("insert into jobs values (?, 0)", [[job] for job in range(10)])
    result = task.remote(path, pause, is_own)
    pause.wait()
    if task is export:
        mark(path, 0)
    pause.kill_worker()
    return differs(name, outcome(result, 70), list(range(10)))


def main():
    start()
    return any([trial("own writer", work, True), trial("children write", work), trial("script writes", export)])


run(main)
