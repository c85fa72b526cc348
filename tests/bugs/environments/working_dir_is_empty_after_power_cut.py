# Bug G4: fixed.
"""A machine loses power some seconds after it has unpacked a `working_dir`, and comes back. Tasks there then read
its files as empty, with no error. They should read what was sent."""

import fcntl

from tools.placement import *

SHUT_DOWN, KEEP_JOURNAL = 0x8004587D, 1  # As a power cut after ext4's next commit, and before its writeback.


@ray.remote(resources={"site": 1})
def total():
    with open("prices.txt") as file:
        return sum(map(int, file))


def main():
    address = up(3)
    ray.init(address=address, runtime_env={"working_dir": folder_with({"prices.txt": "1\n2\n3\n"})})
    image, disk = os.path.join(DIR, "image"), tempfile.mkdtemp(dir=DIR)
    subprocess.run(
        f"truncate -s 64M {image} && mkfs.ext4 -q {image} && mount -o loop {image} {disk}", shell=True, check=True
    )
    machine = lambda: join(address, "--cpus", 1, "--resources", '{"site": 1}', TMPDIR=disk)
    node = machine()
    assert get(total.remote()) == 6
    if not CONTROL:
        descriptor = os.open(disk, os.O_RDONLY)
        fcntl.ioctl(descriptor, SHUT_DOWN, KEEP_JOURNAL.to_bytes(4, sys.byteorder))
        os.close(descriptor)
        kill(node)
        assert until(lambda: subprocess.run(["umount", disk], capture_output=True).returncode == 0)
        subprocess.run(["mount", "-o", "loop", image, disk], check=True)
        machine()
    got = answer(total.remote())
    subprocess.run(["umount", "--lazy", disk])
    return differs(got, 6)


run(main)
