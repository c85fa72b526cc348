# Bug F100: fixed.
"""A worker dies while `write_dataset` writes to a URI. The next attempt raises, since the folder is not empty."""

from harness import *
from tools.pauses import *

PARTS = 500


@ray.remote
def export(path, pause):
    import pyarrow as pa
    import pyarrow.dataset as ds

    table = pa.table({"robot": range(PARTS), "reward": [0.5] * PARTS})
    pause()
    ds.write_dataset(table, path.as_uri(), format="parquet", partitioning=["robot"])
    return ds.dataset(path).count_rows()


def main():
    use_rays_libraries()  # They include PyArrow.
    start(1)
    task = export.remote(path := folder("set"), pause := Pause(folder("pause")))
    worker = pause.wait()
    pause.end()
    assert until(lambda: any(path.glob("*/*.parquet")))
    if not CONTROL:
        worker.kill()
    return differs("rows", outcome(task), PARTS)


run(main)
