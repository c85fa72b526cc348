# Bug O7602: fixed.
"""Something else leaves the cluster's disk with 50 MB for 20 s. A job that only waits, prints and exits with 0
meanwhile runs to its last line, and is then listed as `failed (1)` for good. Its end is dated at its last print
before the disk filled. Right: it has ended with 0, at the time that it did. The control leaves the disk alone.
"""

from tools.operating import *

JOB = f"""
import os, time
open("{WORK}/began", "w").close()
while not os.path.exists("{WORK}/go"):
    time.sleep(0.2)
print("done")
"""


def main():
    (disk := WORK / "disk").mkdir()
    subprocess.run(f"mount -t tmpfs -o size=600m,mode=700 disk {disk}", shell=True, check=True)
    cluster = Cluster("disk/cluster").up()
    Path("job.py").write_text(JOB)
    cluster.must("submit", "--name", "job", "job.py")
    assert until((WORK / "began").exists)
    size = 1 if CONTROL else shutil.disk_usage(disk).free - (50 << 20)
    subprocess.run(f"fallocate -l {size} {disk}/other", shell=True, check=True)
    time.sleep(10)
    (WORK / "go").touch()
    released_s = time.time()
    time.sleep(15)
    (disk / "other").unlink()
    print(cluster.upwell("wait", "job"))
    [job] = cluster.listed("jobs")
    print(f"it is said to have ended {job['ended_s'] - released_s:+.1f} s from when it could")
    os.system(f"umount -l {disk}")
    return differs((job["state"], job["ended_s"] >= released_s), ("ended", True))


run(main)
