# Bug K670: fixed.
# It takes a minute or so.
"""Actors keep children of several kinds, which draw what no replay would. Their machine is lost, with its temporary
folder and its shared memory. Right: each goes on elsewhere, with all that its children had drawn."""

from tools.own_disks import *

os.environ["PYTHONPATH"] = os.pathsep.join([tests := str(Path(__file__).parents[2]), os.environ.get("PYTHONPATH", "")])
sys.path.insert(0, tests)
SUBJECTS = "Command", "Server", "Manager", "spawn", "forkserver", "Environments"


def main():
    from recovery.test_trees import Keeper

    start_machines()
    keepers = [on(4, Keeper).remote(subject, WORK) for subject in SUBJECTS]
    for _ in range(3):
        diaries = get([keeper.step.remote() for keeper in keepers], 120)
    kill_machine(4)
    found = [diary[:-1] for diary in get([keeper.step.remote() for keeper in keepers])]
    get([keeper.close.remote() for keeper in keepers])
    return differs(found, diaries)


run(main)
