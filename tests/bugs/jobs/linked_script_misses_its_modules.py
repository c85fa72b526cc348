# Bug O7089: fixed.
"""A script is submitted by a symbolic link, and imports a module that lies beside the real file. No fault. Seen:
`ModuleNotFoundError`. The control submits the real path.
"""

from tools.lab_software import *


def main():
    up(1, 2)
    write("lab/train.py", "import settings\nprint(settings.RATE)\n")
    write("lab/settings.py", "RATE = 0.1\n")
    (ROOT / "bin").mkdir()
    (ROOT / "bin/train.py").symlink_to("../lab/train.py")
    return differs(last_line("submit", "--wait", "lab/train.py" if CONTROL else "bin/train.py"), "0.1")


run(main)
