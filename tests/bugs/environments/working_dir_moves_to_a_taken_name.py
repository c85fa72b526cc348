# Bug G12: fixed.
"""An actor keeps the path of a file of its `working_dir`. Its node dies, and on the only other that will do another
user has taken that folder's name, and put other rows there. The actor read those. It should wait for a machine on which
it finds its own."""

from tools.placement import *


@ray.remote(checkpoint="pickle", resources={"reader": 1})
class Reader:
    def __init__(self):
        self.path, self.count = Path("rows.txt").absolute(), 0

    def next(self):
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
    flags = "--cpus", 2, "--key-file", f"{DIR}/cluster.key", "--resources", '{"reader": 1}'
    node = join(address, *flags)
    reader = Reader.options(runtime_env={"working_dir": rows}).remote()
    get(reader.next.remote())
    job = ray.get_runtime_context().get_job_id()
    for unpacked in Path(usual).glob(f"{job}*"):
        Path(theirs, unpacked.name).mkdir()
        Path(theirs, unpacked.name, "rows.txt").write_text("-1\n" * 100)
    assert os.listdir(theirs)
    join(address, *flags, before=taken, UPWELL_HOME=home)
    kill(node)
    ray.wait([row := reader.next.remote()], timeout=8)
    join(address, *flags)
    return differs(answer(row), 1)


run(main)
