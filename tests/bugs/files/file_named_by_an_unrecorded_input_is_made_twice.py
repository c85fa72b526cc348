# Bug R1313: fixed.
"""A task names a file by what it has read in unrecorded(saves=True), writes that afresh, and its worker is killed.
There were two files, with no warning. Right: only the one that it returns."""

from tools.submitting import *


@ray.remote
def write(folder):
    with ray.unrecorded(saves=True):
        name = os.urandom(6).hex()
    Path(folder, name).write_text("x")
    time.sleep(2)
    return name


def main():
    start()
    os.mkdir(folder := f"{DIR}/out")
    name = write.remote(folder)
    until(lambda: os.listdir(folder))
    kill_workers()
    name = get(name)
    print("there are", len(made := os.listdir(folder)), "files")
    return made != [name]


run(main)
