# Bug F1514: fixed.
"""Tasks commit rows with keys from native code, in WAL mode, and return the keys. Their node dies meanwhile. Each
returned other keys than its table had."""

import sqlite3

from tools.submitting import *


@ray.remote(num_cpus=0.1)
def register(path):
    base, keys = sqlite3.connect(path), []
    base.executescript("pragma journal_mode=wal; create table if not exists book (key)")
    for number in range(30):
        keys.append(f"key{number}-{native_key()}")
        with base:
            base.execute("insert into book values (?)", keys[-1:])
    base.close()
    return keys


def main():
    start()
    place, paths = elsewhere(), [f"{DIR}/book{number}.db" for number in range(8)]
    refs = [register.options(scheduling_strategy=place).remote(path) for path in paths]
    until(lambda: any(b"key8-" in log.read_bytes() for log in Path(DIR).glob("*.db-wal")))
    kill(place.node_id)
    wrong = []
    for ref, path in zip(refs, paths):
        try:
            keys = get(ref)
        except ray.exceptions.RayError as error:
            keys = [repr(error)]
        if keys != (rows := [key for (key,) in sqlite3.connect(path).execute("select key from book")]):
            wrong.append(sorted(set(keys) ^ set(rows))[:3])
    print(len(wrong), "of 8 tasks differ from their tables:", wrong)
    return wrong


run(main)
