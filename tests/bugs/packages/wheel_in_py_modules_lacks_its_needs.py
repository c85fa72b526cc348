# Bug G7151: fixed.
"""`py_modules` names a wheel that requires another package. Ray installs such a wheel by pip, with what it requires.
No fault. No page lists the difference. Seen: `ModuleNotFoundError` for the other package. Right: it is installed.
The control also names that under `pip`.
"""

from tools.lab_software import *


def main():
    wheel("index/legs", "legs", "1.0")
    os.environ["PIP_INDEX_URL"] = index("index")
    start(1, 2)
    robot = wheel("dist", "robot", "2.0", "import legs", needs=["legs"])
    return differs(version_in({"py_modules": [str(robot)], "pip": ["legs"] * CONTROL}, "robot"), "2.0")


run(main)
