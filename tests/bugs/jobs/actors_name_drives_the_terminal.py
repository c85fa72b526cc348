# Bug O7096: fixed.
"""An actor's name has a line end and an escape sequence, as one that was read from a file or a coloured log may. It
is minor. No fault. Seen: `upwell list actors` prints both as they are, so the row breaks and an operator's screen is
cleared. So do `list tasks`, for a task's name or resource, and `explain`, for a job's arguments. `list jobs` and
`list metrics` do not. The control's name is plain.
"""

from tools.lab_software import *


def main():
    start(1, 2)
    actor = (
        ray.remote(type("Simulator", (), {}))
        .options(name="hopper" if CONTROL else "hopper\x1b[2J\nsecond row")
        .remote()
    )
    get(actor.__ray_ready__.remote())
    table = command("list", "actors")[1]
    return differs(("\x1b" in table, len(table.splitlines())), (False, 2))


run(main)
