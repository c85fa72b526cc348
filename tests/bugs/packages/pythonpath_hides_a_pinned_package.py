# Bug G7141: fixed.
"""The nodes were started after `module load`, which puts a site's packages on `PYTHONPATH`. A job pins a newer
version of one of them. No fault. Seen: 1.0, though 2.0 was pinned and installed. So it is if only the submitter's
shell has that `PYTHONPATH`. Right: 2.0, or a warning. The control has no `PYTHONPATH`.
"""

from tools.lab_software import *


def main():
    zipfile.ZipFile(wheel("old", "legs", "1.0")).extractall("modules")
    wheel("wheels", "legs", "2.0")
    plain = dict(os.environ)
    os.environ.update({} if CONTROL else {"PYTHONPATH": f"{ROOT}/modules"})
    up(1, 2)
    write("requirements.txt", "--no-index\n-f wheels\nlegs==2.0\n")
    write("train.py", "import legs\nprint(legs.VERSION)\n")
    _, text = command("submit", "--wait", "--pip", "requirements.txt", "train.py", env=plain)
    return differs(text.split()[-1], "2.0") and "warning" not in text


run(main)
