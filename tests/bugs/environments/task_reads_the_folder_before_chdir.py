# Bug C2459: fixed.
"""The script changes to each experiment's folder and submits a task that opens a relative path. As in Ray and 0.2.0,
every task must read the folder that the script had at init, and one that is passed a full path the other."""

from harness import *


def main():
    folders, got = {name: new_scratch() for name in "ab"}, []
    os.chdir(folders["a"])
    start(1)
    for name, folder in folders.items():
        os.chdir(folder)
        (path := Path("data.txt")).write_text(name)
        got.append(get([ray.remote(lambda path: path.read_text()).remote(it) for it in (path, path.resolve())]))
    return differs(got, [["a", "a"], ["a", "b"]])


run(main)
