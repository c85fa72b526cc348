"""Kills workers from outside, as the kernel does when memory runs out."""

import contextlib

from harness import *


def start(*args):
    ray.init(address=up(*args), log_to_driver=False)


def wait_for(condition, seconds=30):
    end = time.time() + seconds
    while not (result := condition()) and time.time() < end:
        time.sleep(0.05)
    return result


def workers(running=""):
    """As `ps` shows them: a worker's command line ends with what it is running, or with `idle`."""
    found = []
    for process in psutil.process_iter(["cmdline"]):
        words = " ".join(process.info["cmdline"] or []).split()
        if words[-2:-1] == ["upwell._worker"] and words[-1].startswith(running):
            found.append(process)
    return found


def crash(processes):
    for process in [] if CONTROL else processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()


def crash_worker_of(name, unless=lambda: False):
    if not wait_for(lambda: workers(name) or unless(), 15):
        raise LookupError(f"no worker is running {name}")
    crash(workers(name))


def has_ended(ref):
    return bool(ray.wait([ref], timeout=0)[0])


def outcome(ref, timeout=40):
    try:
        return get(ref, timeout)
    except Exception as error:
        return f"{type(error).__name__}: {str(getattr(error, 'cause', error)).splitlines()[0][:150]}"


@ray.remote(num_cpus=0)
class Tally:
    def __init__(self):
        self.items = []

    def add(self, item):
        self.items.append(item)

    def all(self):
        return self.items
