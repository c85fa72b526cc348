"""The engine's readers of `/proc`."""

import mmap
import os
import subprocess

from upwell._core import procfs


def test_a_name_may_look_like_the_fields_after_it():
    text = b"7 (a) R 1) Z 12 7 7 0 -1 4194308 0 0 0 0 0 0 0 0 20 0 2 0 9000 0\n"
    assert procfs.Stat.parse(text) == (b"Z", 12, 9000)


def test_a_child_is_listed_until_it_is_reaped():
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as child:
        assert child.pid in procfs.children() and child.pid in procfs.processes()
        assert procfs.Stat.of(child.pid).parent == os.getpid()
    assert child.pid not in procfs.children()


def test_a_mapped_file_may_have_any_name(tmp_path):
    path = str(tmp_path.resolve() / os.fsdecode(b"a b\r\xff"))
    with open(path, "w+b") as file:
        file.truncate(3 * mmap.PAGESIZE)
        status = os.stat(path)
        with mmap.mmap(file.fileno(), mmap.PAGESIZE, offset=mmap.PAGESIZE):
            [region] = procfs.regions(path)
        assert path in procfs.open_paths()
    assert (region.name, region.access, region.inode) == (path, "rw-s", status.st_ino)
    assert region.end - region.start == region.offset == mmap.PAGESIZE


def test_the_mounts_include_proc_itself():
    device = os.stat("/proc").st_dev
    assert (f"{os.major(device)}:{os.minor(device)}", "/", "/proc", "proc") in procfs.mounts()
