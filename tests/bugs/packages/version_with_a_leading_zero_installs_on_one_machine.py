# Bug G7719: fixed.
"""ERROR, with no fault. A `pip` package's wheel has a version that is not in normal form, such as 2024.01.05. The
first machine installs it. Every other machine, and so every recovery there, fails to. The control has 2024.1.5.
"""

from tools.lab_software import *


def main():
    wheel("index/legs", "legs", version := "2024.1.5" if CONTROL else "2024.01.05")
    os.environ["PIP_INDEX_URL"] = index("index")
    start(3, 1)
    look, got = ray.remote(lambda: __import__("legs").VERSION), []
    for node in ray.nodes()[:2]:
        got.append(answer(look.options(runtime_env={"pip": ["legs"]}, **on(node["NodeID"])).remote()))
        for folder in SHELF.iterdir():  # The next machine has a disk of its own.
            shutil.rmtree(folder, ignore_errors=True)
    return differs(got, [version] * 2)


run(main)
