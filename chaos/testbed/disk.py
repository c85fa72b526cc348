"""A node's disk: ext4 in an image of its own, so that it can really fill up, fail and lose what was not synced."""

import contextlib
import fcntl
import os
import random
import shutil
import struct
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from chaos.testbed.sandbox import sh

SIZE_BYTES = 3 << 30
# From the kernel's ext4.h. The file system stops at once, without writing its data or its journal.
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
# From its fs.h.
FIFREEZE, FITHAW = 0xC0045877, 0xC0045878


class Disk:
    """Only `fail`, `throttled`, `stalling`, `fill`, `unfill` and `remember` may be used while its node runs."""

    def __init__(self, place: Path) -> None:
        self._image, self._mount, self._old = place / "image", place / "mount", place / "old"
        self._ballast = self._mount / "ballast"
        self.folder = self._mount / "node"
        self._mount.mkdir(parents=True)
        with self._image.open("wb") as image:
            image.truncate(SIZE_BYTES)
        sh("mkfs.ext4", "-q", "-m", "0", self._image)
        self._attach()

    def _attach(self) -> None:
        sh("mount", "-o", "loop,discard", self._image, self._mount)

    def fail(self) -> None:
        """Every write and sync fails from now on, and whatever was not synced is gone."""
        root = os.open(self._mount, os.O_RDONLY)
        fcntl.ioctl(root, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(root)

    @contextlib.contextmanager
    def throttled(self, blkio: Path, writes_a_second: int) -> Iterator[None]:
        """For the members of that cgroup."""
        device, limit = self._mount.stat().st_dev, blkio / "blkio.throttle.write_iops_device"
        limit.write_text(f"{os.major(device)}:{os.minor(device)} {writes_a_second}")
        try:
            yield
        finally:
            limit.write_text(f"{os.major(device)}:{os.minor(device)} 0")

    @contextlib.contextmanager
    def stalling(self, stall_s: float) -> Iterator[None]:
        """It takes no writes for so long at a time, with only a moment between."""
        root, over = os.open(self._mount, os.O_RDONLY), threading.Event()

        def stall() -> None:
            while not over.wait(0.005):
                fcntl.ioctl(root, FIFREEZE)
                time.sleep(stall_s)
                fcntl.ioctl(root, FITHAW)

        (thread := threading.Thread(target=stall)).start()
        try:
            yield
        finally:
            over.set()
            thread.join()
            os.close(root)

    def remount(self) -> None:
        sh("umount", self._mount)
        self._attach()

    def fill(self) -> None:
        with self._ballast.open("ab") as ballast, contextlib.suppress(OSError):
            os.posix_fallocate(ballast.fileno(), 0, SIZE_BYTES)

    def unfill(self) -> None:
        self._ballast.unlink(missing_ok=True)

    def erase(self) -> None:
        shutil.rmtree(self.folder, ignore_errors=True)

    @property
    def remembers(self) -> bool:
        return self._old.exists()

    def remember(self) -> None:
        shutil.rmtree(self._old, ignore_errors=True)
        shutil.copytree(self.folder, self._old)

    def go_back(self) -> None:
        self.erase()
        shutil.copytree(self._old, self.folder)

    def tear(self, rng: random.Random) -> list[str]:
        """Cuts off, zeroes or scrambles the end of what was last written in each of the node's folders."""
        done = []
        for files in self._files():
            path = max(files, key=lambda path: path.stat().st_mtime_ns)
            data = _written(path)
            start = max(0, len(data) - rng.choice([1, 30, 500, 4096, 50_000]))
            how, tail = rng.choice([("cut", b""), ("zeroed", b"\0"), ("scrambled", rng.randbytes(1))])
            path.write_bytes(data[:start] + tail * (len(data) - start))
            done.append(f"{path.relative_to(self.folder)} {how} from {start} of {len(data)}")
        return done

    def flip_bits(self, rng: random.Random) -> list[str]:
        done = []
        for files in self._files():
            for path in rng.sample(files, min(len(files), rng.randint(1, 8))):
                data = bytearray(path.read_bytes())
                offset = rng.randrange(max(1, len(_written(path))))
                bit = 1 << rng.randrange(8)
                # A log's frame can repair one word, but not two.
                for place in range(offset, len(data), 4)[: 1 + offset % 2]:
                    data[place] ^= bit
                path.write_bytes(data)
                done.append(f"{path.relative_to(self.folder)} at {offset}")
        return done

    def _files(self) -> list[list[Path]]:
        folders = sorted(path for path in self.folder.glob("*") if path.is_dir())
        groups = ([path for path in sorted(folder.rglob("*")) if _has_data(path)] for folder in folders)
        return [files for files in groups if files]


def _has_data(path: Path) -> bool:
    """Damage to a draft, such as the spare file of a removed value, would be wasted."""
    return path.is_file() and path.stat().st_size > 0 and path.suffix != ".draft"


def _written(path: Path) -> bytes:
    """Without the room that was set aside at its end, where damage would do no harm."""
    return path.read_bytes().rstrip(b"\0")
