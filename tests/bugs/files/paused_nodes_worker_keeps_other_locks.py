# Bug F1521: fixed.
"""A node is paused just before its tasks lock files by `flock` and by DuckDB, or make one by h5py. None of those waits
for a lock. Right: their next attempts succeed, at the latest once the node has resumed, and the files can be read."""

import fcntl

import duckdb
import h5py

from tools.submitting import *
from harness import _pids


def by_flock(path):
    with open(path, "a") as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return file.write("1")


def by_duckdb(path):
    with duckdb.connect(path, config={"threads": 1}) as database:
        return database.execute("create table if not exists t as select 1; from t").fetchone()[0]


def by_h5py(path):
    with h5py.File(path, "a") as file:
        return int(file.require_dataset("n", (), int, data=1)[()])


@ray.remote(num_cpus=0)
def use(way, path):
    Path(f"{path}.begun").touch()
    while not os.path.exists(f"{os.path.dirname(path)}/paused"):
        time.sleep(0.05)
    return way(path)


def main():
    start()
    place, paths = elsewhere(), {way: f"{DIR}/{way.__name__}" for way in (by_flock, by_duckdb, by_h5py)}
    by_flock(paths[by_flock]), duckdb.connect(paths[by_duckdb]).close()
    refs = [use.options(scheduling_strategy=place).remote(*it) for it in paths.items()]
    until(lambda: all(os.path.exists(f"{path}.begun") for path in paths.values()))
    CONTROL or os.kill(_pids[place.node_id], signal.SIGSTOP)
    Path(DIR, "paused").touch()
    ray.wait(refs, num_returns=3, timeout=10)
    os.kill(_pids[place.node_id], signal.SIGCONT)
    return differs(get(refs, 90) + [way(path) for way, path in paths.items()], [1] * 6)


run(main)
