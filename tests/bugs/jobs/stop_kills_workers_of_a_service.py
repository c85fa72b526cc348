# Bug O15: fixed.
"""A detached actor keeps its data in actors of its own, which it makes as they are needed, and has a task running.
`upwell stop` of a job that has used it ends them, and their data is lost. They should outlast the job."""

from tools.commands import *

SERVICE = """
    import os, sys, time
    import upwell as ray

    @ray.remote(num_cpus=0)
    def compact():
        while not os.path.exists("go"):
            time.sleep(0.1)
        return "compacted"

    @ray.remote
    class Table:
        def __init__(self):
            self.rows = []

        def add(self, row):
            self.rows.append(row)
            return self.rows

    @ray.remote
    class Database:
        def __init__(self):
            self.tables, self.compaction = {}, compact.remote()

        def add(self, name, row):
            if name not in self.tables:
                self.tables[name] = Table.remote()
            return ray.get(self.tables[name].add.remote(row))

        def compacted(self):
            return ray.get(self.compaction)

    database = Database.options(name="database", namespace="team", lifetime="detached", get_if_exists=True).remote()
    rows = ray.get(database.add.remote("scores", sys.argv[1]))
    if sys.argv[1] == "first":
        os.mkdir("added")
        time.sleep(600)
    print(*rows, ray.get(database.compacted.remote()))
"""


def main():
    up()
    _, job, _ = command("submit", "--dir", DIR, script("job.py", SERVICE), "first")
    assert until((WORK / "added").exists)
    assert CONTROL or command("stop", job.strip(), "--dir", DIR)[0] == 0
    (WORK / "go").touch()
    _, out, said = command("run", "--dir", DIR, "job.py", "second")
    print(said[-300:])
    return differs(out, "first second compacted\n")


run(main)
