# Bug K7708: fixed.
"""WRONG, in silence. One ordinary fault: a node dies. Four small losses of a pickled actor: - A `csv.reader`'s
`line_num` begins again at 0 (`_csv`, _worker/checkpoint/pickle/files.py), so rows get the same numbers twice. - A
text file that `read(n)` has brought to its end stops translating CRLF. `reduce_text` takes the first "" among its
referents for its `newline`, and that is its empty buffer of decoded characters. - SQL's `total_changes()` is wrong,
though the attribute is right (`_repeat_counts`, databases.py). - Standard output that was sent to a file by
`os.dup2(file.fileno(), 1)` goes to the driver again, so the file lacks all later output of native code and children.
The control kills nothing.
"""

import csv
import sqlite3

from harness import *


@ray.remote(checkpoint="pickle_every_call")
class Reader:
    def __init__(self, folder):
        self.folder = Path(folder)
        self.rows, self.tail = csv.reader(open(f"{folder}/table")), open(f"{folder}/tail")
        self.database = sqlite3.connect(":memory:", isolation_level=None)
        self.database.execute("create table t (v)")
        self.log = open(f"{folder}/log", "w")
        os.dup2(self.log.fileno(), 1)

    def step(self):
        next(self.rows)
        self.database.execute("insert into t values (1)")
        os.write(1, b"x")
        changes = self.database.execute("select total_changes()").fetchall()[0][0]
        return self.rows.line_num, self.tail.read(1000), changes, (self.folder / "log").read_text()


def main():
    start(4)
    Path(DIR, "table").write_text("a,b\n" * 10)
    with open(f"{DIR}/tail", "ab", 0) as tail:
        reader = Reader.remote(DIR)
        for number in range(6):
            if number == 5:
                kill(node_of("actors", "Reader"))
            tail.write(b"line\r\n")
            got = get(reader.step.remote())
    return differs(got, (6, "line\n", 6, "xxxxxx"))


run(main)
