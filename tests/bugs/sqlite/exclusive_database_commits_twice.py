# Bug F1513: fixed.
"""Tasks each fill a SQLite file in exclusive locking mode, and their workers are killed four times. Rows were added
twice, since the file's change counter then stands still. The control has the usual locking."""

import sqlite3

from tools.moves import *


@ray.remote(max_retries=-1)
def fill(path):
    db, count = sqlite3.connect(path, timeout=30), 0
    db.execute(f"pragma locking_mode={'normal' if CONTROL else 'exclusive'}")
    db.execute("create table steps (number)")
    while not os.path.exists(f"{SHARED}/stop"):
        db.execute("insert into steps values (?)", (count := count + 1,))
        db.commit()
    db.close()
    return count


def main():
    machines()
    paths = [f"{SHARED}/{i}.db" for i in range(4)]
    refs = [fill.remote(path) for path in paths]
    for _ in range(4):
        time.sleep(1.2)
        for process in (it for n in nodes for it in family(n)):
            with contextlib.suppress(psutil.Error):
                if any(file.path in paths for file in process.open_files()):
                    process.kill()
    Path(f"{SHARED}/stop").touch()
    expected = get(refs)
    counts = [sqlite3.connect(path).execute("select count(*) from steps").fetchone()[0] for path in paths]
    if is_wrong := differs(counts, expected):
        print("rows were added twice")
    return is_wrong


run(main)
