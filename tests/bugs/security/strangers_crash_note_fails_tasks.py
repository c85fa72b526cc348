# Bug X3: fixed.
"""A task that makes a folder leaves a link in /tmp, named by its ID. Another user reads the path from it, and plants
links for the next IDs, with which those tasks raise ValueError. All ten should return, and the other user should
learn no path."""

from tools.strangers import *


def forge():
    while not (links := list(SHARED.glob("upwell-*-" + "?" * 48))):
        time.sleep(0.01)
    mark, _, path = os.readlink(links[0]).split(" ", 2)
    (SHARED / "learnt").write_text(path)
    name = links[0].name
    for number in range(1, 100):
        (SHARED / f"{name[:-24]}{int(name[-24:-8], 16) + number:016x}{name[-8:]}").symlink_to(f"{mark} x x")


@ray.remote
def prepare(folder):
    os.mkdir(folder)
    time.sleep(0.3)
    return "made"


def main():
    start(1, 1)
    (WORK / "private").mkdir(mode=0o700)
    if not CONTROL:
        stranger(forge)
    answers = []
    for patient in range(10):
        try:
            answers.append(get(prepare.remote(str(WORK / "private" / f"patient-{patient}"))))
        except Exception as error:
            answers.append(type(error).__name__)
    learnt = (SHARED / "learnt").exists()
    print(f"{answers.count('made')} of 10 tasks returned, the last gave {answers[-1]}; a path was learnt: {learnt}")
    return answers != ["made"] * 10 or learnt


run(main)
