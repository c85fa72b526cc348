# Bug F1533: fixed.
"""An actor enters a folder of data on its machine's disk, and is recovered on a machine that lacks it. Its native code
found the folder empty. Right: an error that names the folder, for only what it had, and until a file is put back."""

import ctypes

from tools.moves import *

QUESTIONS = {
    "libc.open(b'settings', 0) >= 0": "missed",
    "libc.access(b'shards/0', 0) == 0": "missed",
    "libc.scandir(b'.', ctypes.byref(ctypes.c_void_p()), None, None) > 3": "missed",
    "in_fork(lambda: libc.open(b'settings', 0) >= 0)": "missed",
    "in_fork(lambda: libc.open(b'own', 0) >= 0 > libc.open(b'never there', 0))": 1,
    "libc.open(b'never there', 0) >= 0": False,
    "libc.open(b'own', 0) >= 0": True,
    "libc.fsync(libc.open(b'.', os.O_DIRECTORY))": 0,
    "sys.path.insert(0, os.getcwd()) or __import__('colorsys').__name__": "colorsys",
    "__import__('glob').glob('ow*')": ["own"],
}


def in_fork(ask):
    return os.waitstatus_to_exitcode(os.waitpid(os.fork() or os._exit(ask()), 0)[1])


@ray.remote
class Loader:
    def __init__(self):
        os.chdir(f"{OWN}/data")
        Path("own").write_text("mine")
        self.first = ctypes.CDLL(None).access(b"settings", 0)

    def ask(self, question):
        names = {"libc": ctypes.CDLL(None), "ctypes": ctypes, "os": os, "sys": sys, "self": self, "in_fork": in_fork}
        return eval(question, names)


def main():
    machines()
    os.makedirs(f"{DIR}/disk2/data/shards")
    for name in "settings", "shards/0":
        Path(DIR, "disk2/data", name).touch()
    loaders = [Loader.options(checkpoint=it, **on(2)).remote() for it in ("auto", "every_call")]
    get([it.ask.remote("0") for it in loaders])
    kill_machine(2, always=True)
    found = [outcome(loader.ask.remote(it)) for loader in loaders for it in [*QUESTIONS, "self.first"]]
    found = ["missed" if "/data" in str(it) else it for it in found]
    for folder in Path(DIR).glob("disk*/data"):
        (folder / "settings").touch()
    found += [outcome(it.ask.remote("libc.access(b'shards/0', 0)")) for it in loaders]
    return differs(found, [*QUESTIONS.values(), 0] * 2 + [-1, -1])


run(main)
