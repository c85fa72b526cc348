# Bug F7731: fixed.
"""LOST, in silence, with no fault. A task has a file open by "a+" or "r+". It then clears out the subfolders beside
it, by `rmtree(it, ignore_errors=True)` for each entry, which leaves files alone. Or it renames the file to the name
that it has. Neither touches the file, but its later writes go to a nameless copy. Right: both lines. The control
does neither.
"""

from harness import *


@ray.remote
def write(path, mode, how):
    with open(path, mode) as file:
        print("first", file=file, flush=True)
        if how == "sweep":
            for entry in path.parent.iterdir():
                shutil.rmtree(entry, ignore_errors=True)
        elif how == "rename":
            os.replace(path, path)
        print("second", file=file)


def main():
    start(1)
    got = {}
    for how in "sweep", "rename":
        for mode in "a+", "r+":
            (path := Path(DIR, how + mode, "log")).parent.mkdir()
            path.touch()
            get(write.remote(path, mode, None if CONTROL else how))
            got[how, mode] = path.read_text().split()
    return differs(got, dict.fromkeys(got, ["first", "second"]))


run(main)
