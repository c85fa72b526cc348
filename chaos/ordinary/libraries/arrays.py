"""Arrays and pictures in files."""

import os
import shutil
import tempfile
from multiprocessing import shared_memory
from pathlib import Path

import numpy as np

from chaos.ordinary.libraries.workload import Unrepeatable, Workload


class Hdf5Buffer(Workload):
    def set_up(self) -> None:
        import h5py

        self.file = h5py.File(self.local / "buffer.h5", "w")
        self.rows = self.file.create_dataset("rows", (0,), maxshape=(None,), dtype="i8")

    def step(self, number: int) -> object:
        self.rows.resize((len(self.rows) + 1,))
        self.rows[-1] = number
        self.file.flush()
        return int(self.rows[:].sum())

    def finish(self) -> object:
        import h5py

        self.file.close()
        with h5py.File(self.local / "buffer.h5") as file:
            return file["rows"][:].tolist()


class Hdf5Episodes(Workload):
    def step(self, number: int) -> object:
        import h5py

        with h5py.File(self.shared / "episodes.h5", "a") as file:
            file.create_dataset(f"{len(file):05}", data=[number])
            return len(file)

    def finish(self) -> object:
        import h5py

        with h5py.File(self.shared / "episodes.h5") as file:
            return [int(file[name][0]) for name in sorted(file)]


class LargeMap(Workload):
    def set_up(self) -> None:
        self.counts = np.lib.format.open_memmap(self.local / "counts.npy", "w+", "i8", (6_000_000,))

    def step(self, number: int) -> object:
        self.counts[::100_000] += number
        self.counts[number + 1] += 1
        return int(self.counts[0])

    def finish(self) -> object:
        self.counts.flush()
        return int(np.load(self.local / "counts.npy").sum())


class ZarrAppends(Workload):
    def set_up(self) -> None:
        import zarr

        self.array = zarr.open(self.shared / "array", mode="w", shape=(0,), chunks=(5,), dtype="i8")

    def step(self, number: int) -> object:
        return self.array.append(np.array([number]))

    def finish(self) -> object:
        return self.array[:].tolist()


class NpzSpool(Workload):
    def set_up(self) -> None:
        self.scratch = tempfile.TemporaryDirectory()

    def step(self, number: int) -> object:
        folder = Path(self.scratch.name)
        np.savez(folder / "part", x=[number])
        os.replace(folder / "part.npz", folder / f"{number:05}.npz")
        if number >= 6:
            os.remove(folder / f"{number - 6:05}.npz")
        return sum(int(np.load(path)["x"][0]) for path in folder.iterdir())

    def finish(self) -> object:
        return sorted(os.listdir(self.scratch.name))


class NetCdfSeries(Workload):
    def set_up(self) -> None:
        import netCDF4

        self.file = netCDF4.Dataset(self.shared / "series.nc", "w", format="NETCDF3_64BIT_DATA")
        self.file.createDimension("time", None)
        self.series = self.file.createVariable("height", "i8", ("time",))

    def step(self, number: int) -> object:
        self.series[len(self.series)] = number
        self.file.sync()
        return len(self.series)

    def finish(self) -> object:
        import netCDF4

        self.file.close()
        with netCDF4.Dataset(self.shared / "series.nc") as file:
            return file["height"][:].tolist()


class TensorStoreCounts(Workload):
    def set_up(self) -> None:
        import tensorstore

        place = {"driver": "zarr", "kvstore": {"driver": "file", "path": str(self.shared / "counts")}}
        self.counts = tensorstore.open(place, create=True, open=True, dtype=tensorstore.int64, shape=[8]).result()

    def step(self, number: int) -> object:
        counts = self.counts.read().result()
        counts[number % 8] += 1
        self.counts.write(counts).result()
        return int(counts.sum())

    def finish(self) -> object:
        return self.counts.read().result().tolist()


class OpenCvVideo(Workload):
    def set_up(self) -> None:
        import cv2

        self.path = str(self.local / "rollout.avi")
        self.video = cv2.VideoWriter(self.path, cv2.VideoWriter_fourcc(*"MJPG"), 30, (160, 120))

    def step(self, number: int) -> object:
        self.video.write(np.random.default_rng(number).integers(0, 255, (120, 160, 3), np.uint8))
        return number

    def finish(self) -> object:
        import cv2

        self.video.release()
        video, sums = cv2.VideoCapture(shutil.move(self.path, self.shared)), []
        while (frame := video.read()[1]) is not None:
            sums.append(int(frame.sum()))
        return sums


class PyAvVideo(Workload):
    def set_up(self) -> None:
        import av

        self.video = av.open(str(self.shared / "rollout.mp4"), "w")
        self.stream = self.video.add_stream("mpeg4", rate=30, width=160, height=120)

    def step(self, number: int) -> object:
        import av

        picture = np.random.default_rng(number).integers(0, 255, (120, 160, 3), np.uint8)
        self.video.mux(self.stream.encode(av.VideoFrame.from_ndarray(picture, format="rgb24")))
        return number

    def finish(self) -> object:
        import av

        self.video.mux(self.stream.encode())
        self.video.close()
        with av.open(str(self.shared / "rollout.mp4")) as video:
            return [int(frame.to_ndarray().sum()) for frame in video.decode(video=0)]


class SafetensorsLatest(Workload):
    def set_up(self) -> None:
        from safetensors.numpy import save_file

        save_file({"weights": np.zeros(1000)}, self.local / "latest.safetensors")

    def step(self, number: int) -> object:
        from safetensors.numpy import load_file, save_file

        weights = load_file(self.local / "latest.safetensors")["weights"] + number
        save_file({"weights": weights}, self.local / "latest.safetensors")
        return weights[0]

    def finish(self) -> object:
        return self.step(0)


class SharedRing(Unrepeatable):
    def set_up(self) -> None:
        self.segment = shared_memory.SharedMemory(create=True, size=1 << 16)
        self.slots = np.ndarray(1 << 13, "i8", self.segment.buf)

    def step(self, number: int) -> object:
        self.slots[0] += 1
        self.slots[self.slots[0]] = draw = np.random.default_rng().integers(1 << 40)
        return draw

    def finish(self) -> object:
        self.segment.unlink()
        return self.slots[1 : self.slots[0] + 1].tolist()
