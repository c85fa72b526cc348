"""A task saves a checkpoint folder on its machine's disk, and the machine dies as it moves that to a shared one."""

from tools.lab import *


def moves_wrongly(*, is_another_file_system):
    own, shared = OWN, SHARED

    @ray.remote(resources={"lab": 1})
    def save():
        os.mkdir(f"{own}/step-1")
        for shard in range(12):
            np.save(f"{own}/step-1/{shard}.npy", np.full(1_000_000, shard))
        time.sleep(1)
        shutil.move(f"{own}/step-1", f"{shared}/step-1")

    os.mkdir(SHARED)
    if is_another_file_system:
        subprocess.run(["mount", "-t", "tmpfs", "shared", SHARED], check=True)
    machines()
    job = save.remote()
    kill_machine(holder("step-1"), when=Path(SHARED, "step-1").exists)
    get(job, 90)
    names = sorted(os.listdir(f"{SHARED}/step-1"))
    print("expected 12 shards, and step-1 has", names)
    if is_another_file_system:
        subprocess.run(["umount", "-l", SHARED])
    return names != sorted(f"{shard}.npy" for shard in range(12))
