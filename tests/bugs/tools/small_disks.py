"""Small disks of a case's own, in its mount namespace."""

import contextlib
import fcntl
import threading

import harness
from harness import *

FIFREEZE, FITHAW = 0xC0045877, 0xC0045878
SIDE = f"{DIR}.side"  # a cluster's own folder must be empty at first
os.mkdir(SIDE)
os.environ["HOME"] = SIDE
_mounts = []


def run(main):
    """The harness's, but the disks are unmounted first, so that it can remove their folders."""

    def main_then_unmount():
        try:
            return main()
        finally:
            for folder in reversed(_mounts):
                os.system(f"umount --lazy --quiet {folder}")
            shutil.rmtree(SIDE, ignore_errors=True)

    harness.run(main_then_unmount)


def sh(command):
    subprocess.run(command, shell=True, check=True)


def memory_disk(name, megabytes):
    _mounts.append(folder := f"{SIDE}/{name}")
    sh(f"mkdir {folder} && mount -t tmpfs -o size={megabytes}m disk {folder}")
    return folder


def ext4_disk(name, megabytes=400, within=SIDE, options=""):
    _mounts.append(folder := f"{SIDE}/{name}")
    image = f"{within}/{name}.img"
    sh(
        f"mkdir {folder} && truncate -s {megabytes}M {image} && mkfs.ext4 -q -b 4096 "
        f"{options} {image} && mount -o loop {image} {folder}"
    )
    return folder


@contextlib.contextmanager
def frozen(folder):
    """As `fsfreeze` does it, for a backup. Writes there neither finish nor fail."""
    assert folder in _mounts and os.path.ismount(folder)
    descriptor = os.open(folder, os.O_RDONLY)
    fcntl.ioctl(descriptor, FIFREEZE)
    try:
        yield
    finally:
        fcntl.ioctl(descriptor, FITHAW)
        os.close(descriptor)


def attempt(work, seconds):
    """What `work` returns, or else a few words on why there is nothing."""
    outcome = [f"no answer in {seconds} s"]

    def guarded():
        try:
            outcome[0] = work()
        except Exception as error:
            outcome[0] = f"{type(error).__name__}: {str(error).strip().splitlines()[-1][:160]}"

    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    thread.join(seconds)
    return outcome[0]
