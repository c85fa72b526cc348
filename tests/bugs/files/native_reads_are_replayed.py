# Bug F5: fixed.
"""A task has MuJoCo load a model with an include, and h5py read a table, and reports what it found. The files are
changed, and the task's worker dies before any savepoint can be had. The replay read them as they were by then. Right:
the task returns what it reported."""

from harness import *
from tools.pauses import *

import h5py

pause = Pause(DIR)


@ray.remote
def look(root, ledger):
    import h5py
    import mujoco

    with ray.unrecorded():  # Such a task has no savepoint.
        pass
    with h5py.File(root / "table.h5") as file:
        found = mujoco.MjModel.from_xml_path(str(root / "model.xml")).nbody, int(file["rows"][:].sum())
    ray.get(ledger.add.remote(found))
    pause()
    return found


def write(root, bodies):
    (root / "model.xml").write_text('<mujoco><include file="bodies.xml"/></mujoco>')
    (root / "bodies.xml").write_text(f"<mujoco><worldbody>{'<body/>' * bodies}</worldbody></mujoco>")
    with h5py.File(root / "table.h5", "w") as file:
        file["rows"] = np.ones(bodies * 100_000, int)


def main():
    start()
    write(root := folder("data"), 1)
    task = look.remote(root, ledger := Ledger.remote())
    pause.wait()
    write(root, 2)
    pause.kill_worker()
    return differs("found", [outcome(task), *outcome(ledger.read.remote())], [(2, 100_000)] * 2)


run(main)
