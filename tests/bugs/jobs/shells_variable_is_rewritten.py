# Bug O7068: fixed.
"""`upwell submit --env NAME` passes on a variable whose value has a `$`, as a password, a template or a pattern may.
No fault. Seen: `${STEP}` is cut out, and `$HOME` is replaced. There is no way to escape either. The control's value
has no `$`.
"""

from tools.lab_software import *

VALUE = "policy-STEP.pt" if CONTROL else "policy-${STEP}.pt"


def main():
    up(1, 2)
    write("train.py", "import os\nprint(os.environ['FILE_PATTERN'])\n")
    return differs(
        last_line("submit", "--wait", "--env", "FILE_PATTERN", "train.py", env=os.environ | {"FILE_PATTERN": VALUE}),
        VALUE,
    )


run(main)
