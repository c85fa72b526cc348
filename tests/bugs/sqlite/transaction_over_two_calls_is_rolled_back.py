# Bug F2453: open.
# Symptom: "the transaction has been rolled back"
"""An actor reads a counter in one call, and writes it in the next, in one transaction. It is killed in between, and the
script, which no longer has to wait for its lock, adds 10. The actor's commit raises. Right: both take effect."""

import sqlite3
import threading

from harness import *

DB = f"{DIR}/counts.db"


@ray.remote
class Adder:
    def read(self):
        self.db = sqlite3.connect(DB, isolation_level=None, timeout=60)
        self.db.execute("begin immediate")
        ((self.count,),) = self.db.execute("select count from counter")
        return os.getpid()

    def write(self):
        self.db.execute("update counter set count = ?", [self.count + 1])
        try:
            self.db.execute("commit")
        except sqlite3.OperationalError as error:
            return error


def main():
    start(1, 2, "--copies", 1)
    db, adder = sqlite3.connect(DB, isolation_level=None, timeout=200, check_same_thread=False), Adder.remote()
    db.executescript("create table counter (count); insert into counter values (0)")
    worker = psutil.Process(get(adder.read.remote()))
    node = psutil.Process(json.loads(cli("status", "--json"))["nodes"][0]["pid"])
    (writer := threading.Thread(target=db.execute, args=["update counter set count = count + 10"])).start()
    if not CONTROL:
        node.suspend()
        worker.kill()
        writer.join(30)
        node.resume()
    print(get(adder.write.remote(), 90))
    writer.join()
    ((count,),) = db.execute("select count from counter")
    assert count >= 10, "the script's commit has been undone"
    return differs(count, 11)


run(main)
