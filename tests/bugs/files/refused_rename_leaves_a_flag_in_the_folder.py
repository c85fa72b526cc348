# Bug F7044: fixed.
"""WRONG answer, in silence. One ordinary fault: a machine dies. A task makes a folder on its machine's disk, and
tries to rename it. That is refused, as the name is taken, and the task keeps its folder. It is recovered on another
machine. Its listing there has an empty file `.upwell-...`, which stays for good. So a count of the entries is wrong,
and `os.rmdir` of the parent would fail. Right: only its own two folders. The control kills nothing.
"""

from tools.ext4_machines import *


@ray.remote
def publish():
    for name in "first", "second":
        os.mkdir(folder := f"{LOCAL}/{name}")
        Path(folder, "weights").write_text(name)
        with contextlib.suppress(OSError):  # The first to come wins.
            os.rename(folder, f"{LOCAL}/best")
    pause_at("published")
    return sorted(set(os.listdir(LOCAL)) - {"lost+found"})


def main():
    machines()
    ref = publish.options(**on(2)).remote()
    reached("published")
    if not CONTROL:
        kill_machine(2)
    release("published")
    return differs("its listing", outcome(ref), ["best", "second"])


run(main)
