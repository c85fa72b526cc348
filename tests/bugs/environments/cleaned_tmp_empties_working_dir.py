# Bug U1106: fixed.
"""A program has sent its files with `runtime_env={"working_dir": ...}`. The cluster is stopped, and old files are
cleared out of /tmp, as by a cron job's `find /tmp -type f -mtime +7 -delete`. After `upwell up` the program's tasks
find their folder empty, so a sum over its files is silently 0. The cluster still has the archive, and should unpack
it again. No page says to keep /tmp. If /tmp is emptied while the cluster runs, new tasks in its warm workers raise
FileNotFoundError."""

from tools.operating import *

PROGRAM = """
import glob, sys, upwell as ray
ray.init(sys.argv[1], namespace="app", runtime_env={"working_dir": "project"})

@ray.remote
def count_rows():
    return sum(len(open(name).readlines()) for name in glob.glob("*.csv"))

@ray.remote(num_cpus=0)
class Service:
    def count(self):
        return ray.get(count_rows.remote())

print(ray.get(Service.options(name="service", lifetime="detached").remote().count.remote()))
"""


def main():
    os.mkdir("project")
    Path("project/prices.csv").write_text("row\n" * 100)
    Path("program.py").write_text(PROGRAM)
    cluster = Cluster().up()
    assert last_line(execute(sys.executable, "program.py", cluster.address)[1]) == "100"
    cluster.down()
    if not CONTROL:
        subprocess.run(["find", "/tmp", "-xdev", "-type", "f", "-delete"], check=True)  # this case's own
    rows = last_line(cluster.up().script("print(ray.get(ray.get_actor('service').count.remote()))", 40))
    print(f"expected 100 rows, got: {rows}")
    return rows != "100"


run(main)
