# Bug K149: fixed.
"""An actor has made files in its machine's own temporary folder. Its snapshots were refused for that, so it turned to
pickles, which lacked those files too. After its machine's death one read raised, and another silently counted from the
start. It should have both files. In the control the death comes before any checkpoint."""

from tools.commands import *

ADDRESS = ",".join(f"127.0.0.1:780{number}" for number in range(1, 5))
KEY = os.environ["UPWELL_KEY_FILE"] = str(WORK / "key")


@ray.remote
class Loader:
    def __init__(self):
        self.folder = tempfile.mkdtemp()
        Path(self.folder, "data").write_text("42")

    def read(self):
        return Path(self.folder, "data").read_text()

    def note(self):
        with open(os.path.join(tempfile.gettempdir(), "spool"), "a") as file:
            file.write("x")
        return os.path.getsize(file.name)

    def work(self):
        for _ in range(30):
            sum(range(1_000_000))


def machine(number, joins=True):
    mounts = f'mount -t tmpfs own {WORK}/tmp && mount -t tmpfs own /dev/shm && exec "$@"'
    flags = [f"--dir={WORK}/{number}", f"--listen=127.0.0.1:780{number}", f"--machine={number}", f"--id={number:08}"]
    flags += ["--cpus=2", f"--key-file={KEY}", *[f"--join={ADDRESS}"] * joins]
    return launch("unshare", "-m", "sh", "-c", mounts, "sh", UPWELL, "node", *flags)


def await_all():
    assert until(lambda: command("status", "--address", ADDRESS)[1].count("ready") == 4)


def main():
    nodes = {1: machine(1, joins=False)}
    assert until(Path(KEY).exists)
    nodes |= {number: machine(number) for number in (2, 3, 4)}
    await_all()
    ray.init(ADDRESS)
    loader, began = Loader.remote(), time.monotonic()
    get([loader.note.remote() for _ in range(5)])

    def row():
        return json.loads(command("list", "actors", "--json", "--address", ADDRESS)[1])[0]

    while not CONTROL and row()["restores_from"] == "constructor" and time.monotonic() < began + 100:
        get(loader.work.remote())
    assert CONTROL or row()["restores_from"] != "constructor"
    print(f"after {time.monotonic() - began:.0f} s it is to be restored from its {row()['restores_from']}")
    root = psutil.Process(nodes[int(row()["node"])].pid)
    harness._kill_all([root, *root.children(recursive=True)])

    def outcome(ref):
        try:
            return get(ref)
        except Exception as error:
            return type(error).__name__

    return differs([outcome(loader.read.remote()), outcome(loader.note.remote())], ["42", 6])


run(main)
