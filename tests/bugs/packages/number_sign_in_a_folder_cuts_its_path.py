# Bug G7153: fixed.
"""A project lies in a folder named "trial #2", and its requirements have `-f wheels`. No fault. Seen: "Invalid URL",
for a path that ends at "trial". Right: it installs. The control's folder is "trial 2".
"""

from tools.lab_software import *

FOLDER = "trial 2" if CONTROL else "trial #2"


def main():
    up(1, 2)
    wheel(f"{FOLDER}/wheels", "legs", "1.0")
    write(f"{FOLDER}/requirements.txt", "--no-index\n-f wheels\nlegs\n")
    write(f"{FOLDER}/train.py", "import legs\nprint(legs.VERSION)\n")
    return differs(last_line("submit", "--wait", "--pip", "requirements.txt", "train.py", cwd=FOLDER).strip(), "1.0")


run(main)
