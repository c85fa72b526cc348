# Bug F570: fixed.
"""A task that may have no snapshot has a pool and a script write files on its machine's own disk. The machine dies, and
they are run again where other files have those paths. Right: those are as they were, and the task reads its own."""

from tools.own_disks import *

import multiprocessing


@ray.remote(runtime_env={"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "off", "OWN": str(OWN)}})
def write():
    with multiprocessing.get_context("fork").Pool(1) as pool:
        pool.apply(Path.write_text, (OWN / "a", "pool "))
    subprocess.run("cd $OWN; echo script > new; mv new b", shell=True, check=True)
    with ray.unrecorded():
        (WORK / "made").touch()
        until((WORK / "go").exists, 60)
    return subprocess.check_output("cd $OWN; cat a b; stat -c %s a", shell=True, text=True).split()


def main():
    start_machines()
    others = [seen_by(number) / name for number in (1, 2, 3) for name in "ab"]
    for path in others:
        path.write_text("another's")
    task = on(4, write).remote()
    assert until((WORK / "made").exists)
    kill_machine(4)
    (WORK / "go").touch()
    return differs((outcome(task), {path.read_text() for path in others}), (["pool", "script", "5"], {"another's"}))


run(main)
