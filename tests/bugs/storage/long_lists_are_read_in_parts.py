# Bug S14: fixed.
"""A get or a wait for millions of refs held its node up until it was declared dead, so long lists now go in parts.
Right: they answer as short ones do, in a driver, in a task, and in that task's re-run."""

from tools.machines import *

LENGTH = 140_000


@ray.remote(num_cpus=0)
def sleep(seconds):
    time.sleep(seconds)
    return 1


@ray.remote(num_cpus=0, max_retries=0)
def fail():
    raise KeyError


def outcome(refs, timeout=None):
    try:
        return sum(ray.get(refs, timeout=timeout))
    except (KeyError, TimeoutError) as error:
        return "error" if isinstance(error, KeyError) else "timeout"


def read(refs):
    never = sleep.remote(1000)
    return [
        outcome([sleep.remote(1), *refs]),
        outcome([never, *refs], 1),
        outcome([never, *refs, fail.remote()]),
        len(ray.wait([never, *refs, sleep.remote(1)], num_returns=LENGTH + 1)[0]),
        len(ray.wait([never, *refs], num_returns=LENGTH + 1, timeout=1)[0]),
    ]


@ray.remote
def read_twice(refs):
    answers = read(refs)
    ray.put(answers)
    with ray.unrecorded():
        if not os.path.exists(f"{DIR}/crashed"):
            open(f"{DIR}/crashed", "w").close()
            os._exit(1)
    return answers


def main():
    start(1)
    with ray.batch():
        refs = [ray.put(1) for _ in range(LENGTH)]
    expected = [LENGTH + 1, "timeout", "error", LENGTH + 1, LENGTH]
    return differs([read(refs), get(read_twice.remote(refs), 120)], [expected, expected])


run(main)
