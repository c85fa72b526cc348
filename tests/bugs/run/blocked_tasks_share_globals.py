# Bug C5: fixed.
"""Forty trials each set a global and an environment variable, wait for an actor, and read them back. No fault. Many
read another trial's settings, because they run as threads of one process. Each should read its own."""

from tools.outcomes import *

SETTINGS = {}


@ray.remote(num_cpus=0)
class Data:
    def load(self, ready_at):
        time.sleep(max(0, ready_at - time.time()))


@ray.remote
def trial(number, data, ready_at):
    SETTINGS["number"], os.environ["TRIAL"] = number, str(number)
    ray.get(data.load.remote(ready_at))
    return SETTINGS["number"], int(os.environ["TRIAL"])


def main():
    ray.init(num_cpus=2)
    count, data, ready_at = 8 if CONTROL else 40, Data.remote(), time.time() + 3
    read = get([trial.remote(number, data, ready_at) for number in range(count)])
    wrong = sum(pair != (number, number) for number, pair in enumerate(read))
    return differs(f"{wrong} of {count} trials with another's settings", f"0 of {count} trials with another's settings")


run(main)
