# Bug S7211: fixed.
"""WRONG, silently, with one crash. A task copies a file to a path of the script's own class, and appends to the copy.
Its replay copies it again, and the append is gone. Another runs a command with such a path, which may be run twice. In
the control the paths are text.
"""

import shutil

from harness import *


class Place(os.PathLike):
    def __init__(self, path):
        self.path = path

    def __fspath__(self):
        return self.path


def copy(target):
    with open(source := os.fspath(target) + ".source", "w") as file:
        file.write("first\n")
    assert type(shutil.copy(source, target)) is type(target)
    with open(target, "a") as file:
        file.write("second\n")


def run_a_command(target):
    subprocess.run(["sh", "-c", 'printf "first\\nsecond\\n" >> $0', target], check=True)


@ray.remote
def write_and_wait(write, path):
    write(path if CONTROL else Place(path))
    ray.put(None).hex()
    with ray.unrecorded():
        with open(path + ".pid", "w") as file:
            file.write(str(os.getpid()))
        while not os.path.exists(path + ".go"):
            time.sleep(0.05)


def written(write):
    path = os.path.join(new_scratch(), write.__name__)
    ref = write_and_wait.remote(write, path)
    assert until(lambda: os.path.exists(path + ".pid") and os.path.getsize(path + ".pid"))
    with open(path + ".pid") as file:
        os.kill(int(file.read()), signal.SIGKILL)
    os.mkdir(path + ".go")
    get(ref)
    with open(path) as file:
        return file.read()


def main():
    start(3, 2)
    print(f"got {(got := [written(copy), written(run_a_command)])}")
    return got != ["first\nsecond\n"] * 2


run(main)
