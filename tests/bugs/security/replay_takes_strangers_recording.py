# Bug X9: fixed.
"""Another user sees `upwell replay ID` in `ps`, and leaves a recording of their own in /tmp, under that name. The same
command, typed there again, runs that. It should run the one that failed."""

import re

from tools.strangers import *


@ray.remote
def fail(who):
    raise ValueError(f"this is the code of the {who}")


def name_of_failure(who):
    try:
        get(fail.remote(who))
    except ValueError as error:
        return re.findall(r"upwell replay (\w+)", str(error))[0]


def main():
    start(1, 1)
    own, theirs = name_of_failure("victim"), name_of_failure("stranger")
    assert command("replay", theirs, "--dir", DIR, "--save", WORK / "theirs")[0] == 0
    if not CONTROL:
        as_stranger((SHARED / own).write_bytes, (WORK / "theirs").read_bytes())
    _, said = command("replay", own, "--dir", DIR, "--no-debugger", cwd=SHARED)
    _, by_path = command("replay", SHARED / own, "--no-debugger")
    print(said, by_path)
    return "code of the victim" not in said or "code of the stranger" in by_path


run(main)
