# Bug G7152: fixed.
"""A project has `--find-links dist` in its requirements, and `dist/` in its `.gitignore`, as the usual one for
Python has. No fault. Seen: "Invalid URL ... relative URL without a base", about a file of Upwell's own. Right: it
runs, as it does without `--working-dir`, or the message names the ignore file. The control ignores nothing.
"""

from tools.lab_software import *


def main():
    up(1, 2)
    wheel("project/dist", "legs", "1.0")
    write("project/.gitignore", "" if CONTROL else "dist/\n")
    write("project/requirements.txt", "--no-index\n--find-links dist\nlegs\n")
    write("project/train.py", "import legs\nprint(legs.VERSION)\n")
    status, text = command(
        "submit", "--wait", "--working-dir", ".", "--pip", "requirements.txt", "train.py", cwd="project"
    )
    print(text)
    return status and "ignore" not in text


run(main)
