# Bug X7138: fixed.
"""A requirements file pins a package by `--hash`, with `--require-hashes`. The index then serves another file under
that name. It takes no fault, only a second machine that installs later. Seen: the second machine installs and runs
the other file, with no warning. Right: the pinned code, or an error. The control replaces nothing. Removing this
machine's environments and downloads stands for a second machine's empty disk.
"""

from tools.lab_software import *


def stride():
    import legs

    return legs.STRIDE


def main():
    start(3, 1)
    pinned = sha256(wheel("index/legs", "legs", "1.0", "STRIDE = 1"))
    write("requirements.txt", f"--index-url {index('index')}\n--require-hashes\nlegs==1.0 --hash=sha256:{pinned}\n")
    task = ray.remote(runtime_env={"pip": "requirements.txt"})(stride)
    first, second = (node["NodeID"] for node in ray.nodes()[1:])
    assert get(task.options(**on(first)).remote(), 90) == 1
    for folder in [*SHELF.iterdir(), ROOT / "home/.cache"]:
        shutil.rmtree(folder, ignore_errors=True)  # pip keeps no download from a plain server.
    if not CONTROL:
        wheel("index/legs", "legs", "1.0", "STRIDE = 'code that was not pinned'")
    print("the second machine gave:", got := answer(task.options(**on(second)).remote()))
    return got != 1 and "RuntimeEnvSetupError" not in got


run(main)
