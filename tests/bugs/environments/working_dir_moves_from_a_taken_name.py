# Bug G12: fixed.
"""Two actors keep the path of a file of their `working_dir`, on a machine where another user has taken the usual
folder's name. Their node dies, and on the others the files had another path. They should still find it, from an
image and from a pickle."""

from tools.placement import *


@ray.remote
class Reader:
    def __init__(self):
        self.path, self.count = Path("rows.txt").absolute(), 0

    def next(self):
        time.sleep(0.2)
        self.count += 1
        return int(self.path.read_text().split()[self.count - 1])


def main():
    address = up(3)
    ray.init(address=address)
    rows = folder_with({"rows.txt": "".join(f"{row}\n" for row in range(100))})
    home, theirs = tempfile.mkdtemp(dir=DIR), tempfile.mkdtemp(dir=DIR)
    os.chown(theirs, 65534, 65534)
    os.makedirs(usual := f"/tmp/upwell-packages-{os.getuid()}", 0o700, exist_ok=True)
    taken = "unshare", "--mount", "sh", "-c", f'mount --bind {theirs} {usual} && exec "$@"', "sh"
    node = join(address, "--cpus", 2, "--key-file", f"{DIR}/cluster.key", before=taken, UPWELL_HOME=home)
    placed = dict(scheduling_strategy=on(node), runtime_env={"working_dir": rows})
    readers = [Reader.options(**placed, checkpoint=kind).remote() for kind in ("auto", "pickle")]
    get([reader.next.remote() for _ in range(25) for reader in readers])
    kill(node)
    if not CONTROL:
        shutil.rmtree(home)  # It was on that machine.
    return differs(answer([reader.next.remote() for reader in readers]), [25, 25])


run(main)
