# Bug F2452: fixed.
"""A backup has the cluster's folder and an actor's database, in which a transaction is open. C has drawn its keys. The
actor died once both were restored, since the file was a copy. Another, with an image, could no longer write.
Right: each goes on from the time of the backup."""

from tools.operating import *

BEFORE = f"""
import ctypes, sqlite3

@ray.remote
class Table:
    def __init__(self, mode):
        self.db, self.keys = sqlite3.connect(f"{WORK}/data/{{mode}}"), []
        self.db.executescript(f"pragma journal_mode = {{mode}}; create table keys (key)")
    def add(self):
        ctypes.CDLL(None).getentropy(key := ctypes.create_string_buffer(4), 4)
        self.db.execute("insert into keys values (?)", [key.raw])
        self.keys.append((key.raw,))
        return key.raw
    def commit(self):
        self.db.commit()
        return len(self.keys), self.keys == self.db.execute("select * from keys").fetchall()

for mode in "delete", "wal":
    table = Table.options(name=mode, lifetime="detached").remote(mode)
    ray.get([table.add.remote(), table.commit.remote(), table.add.remote()])
"""
IMAGED = f"""
import os, sqlite3

@ray.remote
class Imaged:
    def __init__(self):
        self.db = sqlite3.connect("{WORK}/data/imaged", isolation_level=None)
        self.db.execute("create table keys (key)")
    def add(self):
        while not os.path.exists("{WORK}/go"):
            sum(range(1_000_000))
        return self.db.execute("insert into keys values (0)").lastrowid

Imaged.options(name="imaged", lifetime="detached").remote().add.remote()
"""
AFTER = """
tables = [ray.get_actor(mode) for mode in ("delete", "wal")]
print([ray.get([table.add.remote(), table.commit.remote()])[1] for table in tables], end=" ")
print(ray.get(ray.get_actor("imaged").add.remote()))
"""


def main():
    (WORK / "data").mkdir()
    cluster = Cluster().up("--nodes", 1, "--copies", 1, "--cpus", 2)
    print(cluster.script(IMAGED))
    assert until(lambda: any(it["name"] == "imaged" and it["has_savepoint"] for it in cluster.listed("actors")), 120)
    print(cluster.script(BEFORE))
    cluster.down()
    (WORK / "go").touch()
    if not CONTROL:
        subprocess.run("mkdir old; mv cluster data old; cp -a old/* .", shell=True, check=True, cwd=WORK)
    print(output := cluster.up().script(AFTER))
    return differs(last_line(output), "[(3, True), (3, True)] 2")


run(main)
