# Bug F1500: fixed.
"""A task moves another's folder to another file system, and its node dies during the copy. The whole folder then lay
inside the part that had been copied. Right: the outcome of one move."""

from tools.answers import *


@ray.remote
def publish(source, target):
    shutil.move(source, target)
    return len(os.listdir(target)), os.path.exists(f"{target}/staged")


def main():
    os.mkdir(scratch := f"{DIR}-scratch")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "none", scratch], check=True)
    start()
    os.mkdir(source := f"{scratch}/staged")
    for number in range(5000):
        Path(source, f"shard{number}").write_bytes(b"x" * 1000)
    ref = publish.remote(source, target := f"{DIR}/published")
    wait_until(lambda: os.path.exists(target))
    if not CONTROL:
        kill(node_of("tasks", "publish"))
    got = answer(ref, 90)
    subprocess.run(["umount", "--lazy", scratch], check=True)
    os.rmdir(scratch)
    return differs(got, (5000, False))


run(main)
