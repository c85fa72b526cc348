# Bug X2: fixed.
"""In a folder that a group shares, another member leaves `failure.bin` as a link to a file of the victim's. `upwell
replay --save failure.bin` overwrites that file. It should be left as it was."""

import re

from tools.strangers import *


@ray.remote
def fail():
    raise ValueError


def main():
    start(1, 1)
    try:
        get(fail.remote())
    except ValueError as error:
        (name,) = re.findall(r"upwell replay (\w+)", str(error))
    project, thesis = WORK / "project", script("thesis.tex", "three years")
    project.mkdir()
    os.chown(project, 0, NOBODY)
    project.chmod(0o2775)
    if not CONTROL:
        assert as_stranger((project / "failure.bin").symlink_to, thesis) is None
    print(*command("replay", name, "--dir", DIR, "--save", "failure.bin", cwd=project))
    return differs(thesis.read_bytes()[:11], b"three years")


run(main)
