# Bug O142: fixed.
"""`upwell replay` cannot run a call of an actor that has a savepoint, as any has after a method of ten seconds. It ends
with "its worker has loaded the wrong modules". It should raise what the call did."""

import re

from tools.commands import *


@ray.remote
class Trainer:
    def train(self, seconds, fails):
        end = time.process_time() + seconds
        while time.process_time() < end:
            sum(range(300_000))
        if fails:
            raise ValueError("the " + "failure")


def main():
    start()
    seconds, long, earlier = 1 if CONTROL else 13, Trainer.remote(), Trainer.remote()
    earlier.train.remote(seconds, False)
    got = []
    for ref in long.train.remote(seconds, True), earlier.train.remote(0, True):
        try:
            get(ref, 120)
        except ValueError as error:
            name = re.search(r"upwell replay (\w+)", str(error))[1]
            _, _, err = command("replay", name, "--dir", DIR, "--no-debugger")
            got.append("reproduced" if "ValueError: the failure" in err else err.splitlines()[-2:])
    return differs(got, ["reproduced"] * 2)


run(main)
