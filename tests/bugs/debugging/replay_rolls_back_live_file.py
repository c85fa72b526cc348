# Bug O3: fixed.
"""An actor saves its table after each call. One call fails, the run goes on, and the user replays the failure. The
replay puts the table of that moment over the final one, on the same machine or a shared disk. The final table should
stay."""

import re

from tools.commands import *


@ray.remote
class Scores:
    def __init__(self, path):
        self.path, self.scores = path, []

    def add(self, total, episodes):
        self.scores.append(total / episodes if episodes else None)
        with open(self.path, "w") as file:
            json.dump(self.scores, file)
        return round(self.scores[-1])


def main():
    start()
    path = WORK / "scores.json"
    scores = Scores.remote(str(path))
    for episodes in [1, 2, 0, *range(3, 40)]:
        try:
            get(scores.add.remote(100, episodes))
        except TypeError as error:
            (name,) = re.findall(r"upwell replay (\w+)", str(error))
    if not CONTROL:
        command("replay", name, "--dir", DIR, "--no-debugger")
    count = len(json.loads(path.read_text() or "[]"))
    print(f"the file has {count} scores, expected 40")
    return count != 40


run(main)
