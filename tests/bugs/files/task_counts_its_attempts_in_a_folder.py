# Bug R10: fixed.
"""A task counts its attempts by the files in a folder, logs the time to an actor, and crashes the first time. It has no
marker, so to count again it must forget the time too. Its call then differs from the logged one, and it fails with
retries to spare. It should get past its crash."""

from tools.crashes import *


@ray.remote(max_retries=10)
def flaky(tally, folder):
    attempts = len(os.listdir(folder))
    open(f"{folder}/{attempts}", "w").close()
    ray.get(tally.add.remote(time.time()))
    return os._exit(1) if not attempts and not CONTROL else "past it"


def main():
    start()
    os.mkdir(folder := f"{DIR}/attempts")
    try:
        return differs(get(flaky.remote(Tally.remote(), folder)), "past it")
    except ray.exceptions.WorkerCrashedError as error:
        return differs(error, "past it")


run(main)
