"""Runs the programs in tests/bugs, each of which has shown a bug. They need root.

Each folder is one subject, so `-k sqlite/` runs all that guards SQLite. `harness.py` and `tools/` are what they share.

A program begins with `# Bug ID: fixed.` or `# Bug ID: open.`, and journal/bugs has that bug's story. Its docstring says
what went wrong while the bug was there. It exits with 0 only if it got the right answer, which an open one is expected
not to. One that gets it now and then all the same says `# Bug ID: open, now and then.`

An open one goes on with `# Symptom: "text"`, a line for each way in which its bug shows. Its failure is expected only
if it prints one of those texts.
"""

import itertools
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

FOLDER = Path(__file__).parent / "bugs"
WRONG = 1
"""The exit status of a program that has run to its end, and has seen its bug."""


class SymptomShown(AssertionError):
    """An open bug's program has failed in the way that it names."""


def symptoms_of(source):
    return re.findall(r'^# Symptom: "(.+)"$', source, re.MULTILINE)


def program_paths():
    return sorted(path for path in FOLDER.glob("*/*.py") if path.parent.name != "tools")


def programs():
    disk_queues = itertools.cycle(["disk-1", "disk-2"])
    for path in program_paths():
        source = path.read_text()
        heading = re.match(r"# Bug (\w+): (fixed|open|open, now and then)\.\n", source)
        assert heading, f"{path} must begin by naming its bug"
        bug, state = heading.groups()
        marks = [pytest.mark.program(seconds=90 if "\n# It takes a minute or so.\n" in source else 9)]
        if "\n# It runs alone.\n" in source:
            marks.append(pytest.mark.alone)
        if "\n# It needs spare cores.\n" in source:
            marks.append(pytest.mark.heavy)
        if "\n# It takes gigabytes of disk.\n" in source:  # All at once they would fill it.
            marks.append(pytest.mark.xdist_group(next(disk_queues)))
        if "\n# It needs cgroup v1.\n" in source and not Path("/sys/fs/cgroup/memory").is_dir():
            marks.append(pytest.mark.skip(reason="It needs the memory controller of cgroup v1"))
        if state != "fixed":
            marks.append(
                pytest.mark.xfail(reason=f"{bug} is a known issue", raises=SymptomShown, strict=state == "open")
            )
        yield pytest.param(path, id=f"{bug}-{path.parent.name}/{path.stem}", marks=marks)


@pytest.mark.timeout(300, func_only=True)  # The harness ends a program sooner.
@pytest.mark.parametrize("program", list(programs()))
def test_the_program_gets_the_right_answer(program, tmp_path):
    environment = os.environ | {
        "PYTHONPATH": os.pathsep.join([str(FOLDER), str(program.parent)]),
        "HOME": str(tmp_path),
    }
    del environment["UPWELL_HOME"]
    log = tmp_path / "output"
    with log.open("w") as file:
        status = subprocess.call(
            [sys.executable, program], env=environment, stdin=subprocess.DEVNULL, stdout=file, stderr=file
        )
    output = log.read_text(errors="replace")
    print(output)
    if status == WRONG and (shown := [it for it in symptoms_of(program.read_text()) if it in output]):
        raise SymptomShown(shown)
    assert status == 0
