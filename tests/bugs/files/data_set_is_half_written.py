# Bug F100: fixed.
# It needs spare cores.
"""A worker dies while it writes a partitioned data set. The next attempt gives its files other names, so the rows that
were written are there twice, or a torn file makes all unreadable. Or it raises, since the folder is not empty."""

from harness import *
from tools.pauses import *

PARTS = 500


@ray.remote
def export(how, path, pause):
    import pyarrow as pa
    import pyarrow.dataset as ds
    import pyarrow.parquet as pq

    table = pa.table({"robot": range(PARTS), "reward": [0.5] * PARTS})
    pause()
    if how == "write_dataset":
        ds.write_dataset(table, path, format="parquet", partitioning=["robot"])
        return len(pq.read_table(path))
    for _ in range(2):  # Each adds to what is there.
        if how == "write_to_dataset":
            pq.write_to_dataset(table, path, partition_cols=["robot"])
        else:
            table.to_pandas().to_parquet(path, partition_cols=["robot"])
    return len(pq.read_table(path)) / 2


def rows_after_a_death(how):
    path, pause = folder(f"{how}/set"), Pause(folder(f"{how}/pause"))
    task = export.remote(how, path, pause)
    worker = pause.wait()
    pause.end()
    assert until(lambda: any(path.glob("*/*.parquet")))
    if not CONTROL:
        worker.kill()
    return outcome(task)


def main():
    use_rays_libraries()  # They include PyArrow and pandas.
    start(1)
    return differs(
        "rows", list(map(rows_after_a_death, ["write_to_dataset", "to_parquet", "write_dataset"])), [PARTS] * 3
    )


run(main)
