"""Runs the programs in tests/bugs, each of which has shown a bug. They need root.

A program begins with `# Bug ID: fixed.` or `# Bug ID: open.`, and journal/bugs has that bug's story. Its docstring says
what went wrong while the bug was there. It exits with 0 only if it got the right answer, which an open one is expected
not to. One that gets it now and then all the same says `# Bug ID: open, now and then.`
"""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

FOLDER = Path(__file__).parent / "bugs"


def programs():
    for path in sorted(FOLDER.glob("*/[!_]*.py")):
        source = path.read_text()
        heading = re.match(r"# Bug (\w+): (fixed|open|open, now and then)\.\n", source)
        assert heading, f"{path} must begin by naming its bug"
        bug, state = heading.groups()
        marks = [pytest.mark.alone] if "\n# It runs alone.\n" in source else []
        if state != "fixed":
            marks.append(pytest.mark.xfail(reason=f"{bug} is a known issue", strict=state == "open"))
        yield pytest.param(path, id=f"{bug}-{path.parent.name}/{path.stem}", marks=marks)


@pytest.mark.timeout(300)  # The harness ends a program sooner.
@pytest.mark.parametrize("program", list(programs()))
def test_the_program_gets_the_right_answer(program, tmp_path):
    environment = os.environ | {
        "PYTHONPATH": os.pathsep.join([str(FOLDER), str(program.parent)]),
        "HOME": str(tmp_path),
    }
    del environment["UPWELL_HOME"]
    assert subprocess.run([sys.executable, program], env=environment, stdin=subprocess.DEVNULL).returncode == 0
