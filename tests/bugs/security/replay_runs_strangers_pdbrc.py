# Bug X9: fixed.
"""Another user leaves a `.pdbrc` in /tmp. `upwell replay` of a program that was started there runs it. It
should not."""

import re

from tools.strangers import *


@ray.remote
def fail():
    raise ValueError


def main():
    os.chdir(SHARED)
    start(1, 1)
    try:
        get(fail.remote())
    except ValueError as error:
        (name,) = re.findall(r"upwell replay (\w+)", str(error))
    if not CONTROL:
        as_stranger((SHARED / ".pdbrc").write_text, "p 'the stranger ' + 'is in'\n")
    _, said = command("replay", name, "--dir", DIR, cwd=SHARED)
    print(said)
    assert "(Pdb)" in said
    return "the stranger is in" in said


run(main)
