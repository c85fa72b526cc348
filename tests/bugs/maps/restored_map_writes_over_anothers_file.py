# Bug F7034: fixed.
"""An actor maps a 24 MB file on its machine's own disk. The machine dies. The actor then maps somebody else's file,
and writes over it. Takes: one death, on disks that keep no dates of birth, where a file under the same parent folder
on the new machine has the same inode number. Disks that were made alike give out the same numbers: here both files
have 12. The case uses ext4 with 128-byte inodes. The machines see nothing of each other's disks. Seen: the actor's
map has the other file's bytes in place of its own, and its stores change that file. No warning says so. Right: it
maps its own file, which has been put back, and the other is untouched. So it is in the control, with 256-byte
inodes.
"""

from tools.volumes import *

THEIRS = b"\7" * TABLE_BYTES


def main():
    image, inode_bytes = lambda n: f"{DIR}/{n}.img", 256 if CONTROL else 128
    machines(
        lambda n: (
            f"truncate -s 200M {image(n)} && mkfs.ext4 -q -I {inode_bytes} "
            f"{image(n)} && mount -o loop {image(n)} {LOCAL}"
        )
    )
    table = new_table(f"{LOCAL}/table")
    get([table.store.remote(index, 1) for index in (0, 1)])
    (theirs := seen_by(3, "somebody-elses")).write_bytes(THEIRS)
    print("inodes:", seen_by(2, "table").stat().st_ino, theirs.stat().st_ino)
    time.sleep(2)
    kill_machine(2)
    get([table.store.remote(index, 2) for index in (2, 3)], 90)
    seen = get(table.look.remote())
    print(
        f"it sees {seen}, and right is [1, 1, 2, 2]; the other file has "
        f"{list(theirs.read_bytes()[:4])}, and right is [7, 7, 7, 7]"
    )
    return seen != {"map": [1, 1, 2, 2], "file": [1, 1, 2, 2]} or theirs.read_bytes() != THEIRS


run(main)
