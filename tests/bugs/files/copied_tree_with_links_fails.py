# Bug F1500: fixed.
"""A task copies a folder with its symbolic links, and its node dies during the copy. It raised that the links exist.
Right: it finishes the copy."""

from tools.answers import *


@ray.remote
def copy(source, target):
    return len(os.listdir(shutil.copytree(source, target, symlinks=True)))


def main():
    start()
    os.mkdir(source := f"{DIR}/template")
    for number in range(2000):
        Path(source, f"file{number}").write_text("x")
        Path(source, f"link{number}").symlink_to(f"file{number}")
    ref = copy.remote(source, target := f"{DIR}/experiment")
    wait_until(lambda: os.path.exists(target))
    if not CONTROL:
        kill(node_of("tasks", "copy"))
    try:
        got = get(ref, 90)
    except Exception as error:
        got = type(error).__name__, "File exists" in str(error)
    return differs(got, 4000)


run(main)
