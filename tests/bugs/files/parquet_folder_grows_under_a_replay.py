# Bug F77: fixed.
"""A task adds to a partitioned data set and counts its rows, and writes a part that it reads and removes. Its node
dies. The replay counts the rows that are there by now, adds its own again, and brings the part back."""

from harness import *
from tools.pauses import *

pause = Pause(DIR)


@ray.remote
def collect(path, ledger):
    import pyarrow as pa
    import pyarrow.dataset as ds
    import pyarrow.parquet as pq

    counts = []
    for size in 1, 2:
        table = pa.table({"task": ["lift"] * size, "reward": [0.5] * size})
        pq.write_to_dataset(table, path / "all", partition_cols=["task"])
        with pq.ParquetWriter(path / "part", table.schema) as writer:
            writer.write_table(table)
        lifts = ds.dataset(path / "all", partitioning="hive").count_rows(filter=ds.field("task") == "lift")
        counts += [len(pq.read_table(path / "all")["task"]), lifts, len(pq.ParquetFile(path / "part").read())]
    (path / "part").unlink()
    ray.get(ledger.add.remote(counts))
    pause()
    return counts, len(pq.read_table(path / "all")), os.listdir(path)


def main():
    use_rays_libraries()  # They include PyArrow.
    start()
    task = collect.remote(folder("data"), Ledger.remote())
    pause.kill_node()
    return differs("rows", outcome(task), ([1, 1, 1, 3, 3, 2], 3, ["all"]))


run(main)
