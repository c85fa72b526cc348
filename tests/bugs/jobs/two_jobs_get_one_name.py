# Bug O7094: fixed.
"""A broken PROMISE. No fault. Two jobs are submitted with one `--name` at about the same time. One has a large
`--working-dir`, and the other is brief. Both are accepted and listed under that name, so `logs`, `wait`, `stop` and
`delete` reach only the later. One should be refused. With `--control` the second is submitted after the first, and
is refused.
"""

from tools.operators_cluster import *


def main():
    cluster = Cluster().up()
    write("brief.py", "print('brief')")
    write("large/train.py", "print('large')")
    for number in range(8):
        Path(f"large/{number}").write_bytes(os.urandom(30 << 20))
    for name in ("first", "second", "third"):
        slow = cluster.launch("submit", "--name", name, "--working-dir", "large", "train.py")
        if CONTROL:
            slow.wait()
        statuses = cluster.upwell("submit", "--name", name, "brief.py")[0], finish(slow)[0]
        rows = [row["command"] for row in cluster.listed("jobs") if row["name"] == name]
        print(f"the two commands ended with {statuses}. Listed as {name}: {rows}")
        if len(rows) > 1:
            return True


run(main)
