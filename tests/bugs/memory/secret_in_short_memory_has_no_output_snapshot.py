# Bug R1308: fixed.
"""A task tells an actor a secret draw while memory is short, by a mock of /proc/meminfo. Its node dies, and the
shortage ends. The call had left with no snapshot. Right: the task returns what the actor has."""

from tools.shared_folder import *


@ray.remote
def deal(ledger, folder):
    with ray.unrecorded():
        key = os.urandom(8).hex()
    ray.get(ledger.add.remote(key))
    while not os.path.exists(f"{folder}/go"):
        time.sleep(0.1)
    return key


def main():
    here, doomed, _ = cluster()
    ledger = on(here, Ledger).remote()
    get([ledger.read.remote(), on(doomed, ray.remote(lambda: None)).remote()])
    lines = Path("/proc/meminfo").read_text().splitlines(keepends=True)
    Path(SHARED, "meminfo").write_text(
        "".join("MemAvailable: 80000 kB\n" if "MemAvailable" in line else line for line in lines)
    )
    subprocess.run(["mount", "--bind", f"{SHARED}/meminfo", "/proc/meminfo"], check=True)  # The case has its own /proc.
    key = on(doomed, deal).remote(ledger, SHARED)
    ray.wait([key], timeout=8)
    kill(doomed)
    subprocess.run(["umount", "-l", "/proc/meminfo"], check=True)
    Path(SHARED, "go").touch()
    return differs([answer(key)], answer(ledger.read.remote()))


run(main)
