# Bug C2459: fixed.
"""The script changes to each experiment's folder and submits a task that opens a relative path. Every task reads the
folder that the script had at init. The control passes full paths."""

from harness import *


def main():
    folders, got = {name: new_scratch() for name in "ab"}, []
    os.chdir(folders["a"])
    start(1)
    for name, folder in folders.items():
        os.chdir(folder)
        (path := Path("data.txt")).write_text(name)
        got.append(get(ray.remote(lambda path: path.read_text()).remote(path.resolve() if CONTROL else path)))
    return differs(got, ["a", "b"])


run(main)
