# Bug S1207: fixed.
"""B2, D32, D35, and "`upwell status` says which disks are full". Something else nearly fills the disk of the one
machine that has a GPU. A tiny task that needs the GPU then waits without end, and nothing names the disk. There is no
warning. `upwell status` calls the node "joining", `explain` says that other work holds the GPU, and
`available_resources()` says that it is free. Right: the task runs, or it raises, or `status` or `explain` speaks of the
disk. The control does not fill the disk."""

from tools.spot_machines import *


@ray.remote(num_gpus=1)
def learn():
    return 1


def main():
    machines = [Machine(1), Machine(2), Machine(3).small_disk(300)]
    address = form(machines[:2])
    machines[2].join(address, "--gpus", 1)
    assert wait_until(lambda: is_whole(address, 3), 30)
    connect(address, machines[0])
    if not CONTROL:
        sh(f"fallocate -l 255M {machines[2].disk}/other_program.log")
        wait_until(lambda: "disk full" in upwell("list", "nodes", "--address", address).stdout, 30)
    ref = learn.remote()
    has_ended = bool(ray.wait([ref], timeout=3)[0])
    said = upwell("status", "--address", address).stdout + upwell("explain", ref.hex(), "--address", address).stdout
    print(said, "free GPUs:", ray.available_resources().get("GPU"))
    names_the_disk = bool(re.search(r"disk|full|crowded|no room", said.replace("FREE DISK", ""), re.I))
    print(f"the task has ended: {has_ended}. `status` or `explain` names the disk: {names_the_disk}")
    return not has_ended and not names_the_disk


run(main)
