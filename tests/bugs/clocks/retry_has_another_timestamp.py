# Bug R10: fixed.
"""A task leaves a marker, logs the time to an actor, and crashes. To see its marker it must forget all that it read,
the time too. Its call then differs from the logged one, so it fails with retries to spare."""

from tools.crashes import *


@ray.remote
class Log:
    def note(self, when):
        pass


@ray.remote(max_retries=10)
def flaky(log, marker):
    is_first = not os.path.exists(marker)
    if is_first:
        open(marker, "w").close()
    ray.get(log.note.remote(time.time()))
    return os._exit(1) if is_first and not CONTROL else "past it"


def main():
    start()
    try:
        return differs(get(flaky.remote(Log.remote(), f"{DIR}/marker")), "past it")
    except ray.exceptions.WorkerCrashedError as error:
        return differs(error, "past it")


run(main)
