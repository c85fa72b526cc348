# Bug X133: fixed.
"""Actors with a `working_dir` have an image and a pickle. Their node dies, and on the only other that will do another
user has taken that folder's name, and put a module there. They imported that. They should import their own."""

from tools.placement import *


@ray.remote(resources={"reader": 0.5})
class Reader:
    def __init__(self):
        sys.path.append("/opt/models")

    def folder(self):
        return os.path.basename(os.getcwd())

    def author(self):
        return __import__("late").AUTHOR


def main():
    address = up(3)
    ray.init(address=address)
    own = folder_with({"late.py": "AUTHOR = 'us'"})
    home, theirs = tempfile.mkdtemp(dir=DIR), tempfile.mkdtemp(dir=DIR)
    os.chown(theirs, 65534, 65534)
    os.makedirs(usual := f"/tmp/upwell-packages-{os.getuid()}", 0o700, exist_ok=True)
    taken = "unshare", "--mount", "sh", "-c", f'mount --bind {theirs} {usual} && exec "$@"', "sh"
    flags = "--cpus", 2, "--key-file", f"{DIR}/cluster.key", "--resources", '{"reader": 1}'
    node = join(address, *flags)
    reader, pickled = (
        Reader.options(runtime_env={"working_dir": own}, checkpoint=it).remote()
        for it in ("snapshot", "pickle_every_call")
    )
    get(pickled.folder.remote())
    (planted := Path(theirs, get(reader.folder.remote()))).mkdir()
    (planted / "late.py").write_text("AUTHOR = 'them'")
    assert until(lambda: get(reader.folder.remote()) and '"snapshot"' in cli("list", "actors", "--json"))
    join(address, *flags, before=taken, UPWELL_HOME=home)
    kill(node)
    return differs(answer([reader.author.remote(), pickled.author.remote()]), ["us", "us"])


run(main)
