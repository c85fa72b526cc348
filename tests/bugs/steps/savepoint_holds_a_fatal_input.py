# Bug R10: fixed.
"""A long task leaves a marker, works until it has a savepoint, and then crashes if the marker was not there before.
Each retry begins at the savepoint, which has seen no marker, so the task fails.
One that always crashes must still end."""

from tools.crashes import *


@ray.remote
def echo(value):
    return value


@ray.remote(max_retries=2, runtime_env={"env_vars": {"UPWELL_SNAPSHOT_INTERVAL_S": "0.2"}})
def train(marker, is_doomed):
    is_first = not os.path.exists(marker)
    open(marker, "w").close()
    for step in range(40):
        time.sleep(0.1)
        ray.get(echo.remote(step))
    if is_doomed or (is_first and not CONTROL):
        os._exit(1)
    return "trained"


def outcome(ref):
    try:
        return get(ref, 150)
    except ray.exceptions.WorkerCrashedError:
        return "crashed"


def main():
    start()
    refs = [train.remote(f"{DIR}/marker{is_doomed}", is_doomed) for is_doomed in (False, True)]
    return differs(list(map(outcome, refs)), ["trained", "crashed"])


run(main)
