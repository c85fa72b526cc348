# Bug O7090: fixed.
"""A `working_dir` has one file whose name is not UTF-8, as after unpacking an old archive of meshes. No fault. Seen:
"'utf-8' codec can't encode character '\\udce9' in position 3", and no file is named. Right: the job runs, or the
message names the file. The control's name is UTF-8.
"""

from tools.lab_software import *


def main():
    up(1, 2)
    write("project/train.py", "print('trained')\n")
    open("project/pièce.stl".encode("utf-8" if CONTROL else "latin-1"), "w").close()
    print(got := last_line("submit", "--wait", "--working-dir", "project", "train.py"))
    return got != "trained" and "ce.stl" not in got


run(main)
