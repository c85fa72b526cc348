# Bug R10: fixed.
"""A task counts its attempts in a file, writes a note, logs the time to an actor, and crashes the first time. To count
again it must forget the time too. Its call then differs from the logged one, and it fails with retries to spare.
It should get past its crash."""

from pathlib import Path

from tools.crashes import *


@ray.remote(max_retries=10)
def flaky(tally, folder):
    attempts = len(os.listdir(folder))
    Path(folder, str(attempts)).touch()
    Path(f"{folder}.note").write_text("starting")
    ray.get(tally.add.remote(time.time()))
    return os._exit(1) if not attempts and not CONTROL else "past it"


def main():
    start()
    os.mkdir(folder := f"{DIR}/attempts")
    return differs(outcome(flaky.remote(Tally.remote(), folder)), "past it")


run(main)
