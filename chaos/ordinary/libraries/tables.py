"""Tables in files."""

import time

from chaos.ordinary.libraries.workload import Unrepeatable, Workload


class PandasCsv(Workload):
    def step(self, number: int) -> object:
        import pandas as pd

        path, row = self.local / "squares.csv", pd.DataFrame({"number": [number], "square": [number**2]})
        row.to_csv(path, mode="a", header=not path.exists(), index=False)
        return int(pd.read_csv(path).square.sum())

    def finish(self) -> object:
        return (self.local / "squares.csv").read_text().splitlines()


class ParquetDataset(Workload):
    def step(self, number: int) -> object:
        import pyarrow.dataset
        import pyarrow.parquet

        pyarrow.parquet.write_to_dataset(pyarrow.table({"number": [number]}), self.shared / "steps")
        return pyarrow.dataset.dataset(self.shared / "steps").count_rows()

    def finish(self) -> object:
        import pyarrow.dataset

        return sorted(pyarrow.dataset.dataset(self.shared / "steps").to_table()["number"].to_pylist())


class ParquetWriter(Unrepeatable):
    def set_up(self) -> None:
        import pyarrow.parquet

        self.writer = pyarrow.parquet.ParquetWriter(self.shared / "times.parquet", pyarrow.schema({"time": "double"}))

    def step(self, number: int) -> object:
        import pyarrow

        now = time.time()
        self.writer.write_table(pyarrow.table({"time": [now]}))
        return now

    def finish(self) -> object:
        import pyarrow.parquet

        self.writer.close()
        return pyarrow.parquet.read_table(self.shared / "times.parquet")["time"].to_pylist()


class PolarsCompaction(Workload):
    def step(self, number: int) -> object:
        import polars as pl

        pl.DataFrame({"number": [number]}).write_parquet(self.local / f"{number:05}.parquet")
        parts = sorted(self.local.glob("[0-9]*.parquet"))
        table = pl.read_parquet(parts)
        if len(parts) > 5:
            table.write_parquet(self.local / "draft")
            for part in parts:
                part.unlink()
            (self.local / "draft").rename(parts[0])
        return table["number"].sum()

    def finish(self) -> object:
        import polars as pl

        return pl.read_parquet(sorted(self.local.glob("[0-9]*.parquet")))["number"].to_list()
