# Bug F570: fixed.
"""A task has a command add its machine's name to that machine's list. The machine dies. The replay runs the command
again, since all that it had changed is lost, and so adds to another machine's list. Right: those are as they were."""

from tools.own_disks import *


@ray.remote
def note():
    subprocess.run(f"echo {(OWN / 'name').read_text().strip()} >> {OWN}/list", shell=True, check=True)
    with ray.unrecorded():
        (WORK / "made").touch()
        until((WORK / "go").exists, 60)


def main():
    start_machines()
    for number in NUMBERS:
        (seen_by(number) / "list").write_text(f"{number}\n")
    task = on(4, note).remote()
    assert until((WORK / "made").exists)
    kill_machine(4)
    (WORK / "go").touch()
    get(task)
    return differs([(seen_by(number) / "list").read_text().strip() for number in (1, 2, 3)], ["1", "2", "3"])


run(main)
