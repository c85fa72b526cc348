# Bug O1303: fixed.
"""A submitted script adds three rows to LMDB, and its worker is killed. Each was there twice. Right: three rows."""

import lmdb

from tools.moves import *

SCRIPT = """
import lmdb, sys, time, upwell
upwell.init()
with lmdb.open(sys.argv[1] + "/rows", map_size=4 << 20) as base:
    for row in b"0", b"1", b"2":
        with base.begin(write=True) as change:
            change.put(b"%08d" % change.stat()["entries"], row)
time.sleep(5)
"""


def main():
    machines()
    Path(DIR, "job.py").write_text(SCRIPT)
    job = ask("submit", f"{DIR}/job.py", SHARED).split()[-1]
    until(Path(SHARED, "rows/data.mdb").exists)
    time.sleep(2)
    if not CONTROL:
        harness._kill_all(
            [worker for n in nodes for template in family(n)[0].children() for worker in template.children()]
        )
    said = ask("wait", job)
    with lmdb.open(f"{SHARED}/rows", readonly=True, lock=False) as base, base.begin() as view:
        rows = [int(row) for _, row in view.cursor()]
    print(f"{said}the rows are {rows}")
    return rows != [0, 1, 2]


run(main)
