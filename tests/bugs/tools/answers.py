"""Answers that may be errors or hangs, and actors kept busy until they have a checkpoint."""

from harness import *


def answer(refs, timeout=30):
    """An error or a hang is an answer too, and a wrong one."""
    try:
        return get(refs, timeout)
    except Exception as error:
        print(error)
        return type(getattr(error, "cause", None) or error).__name__


def answers(refs, timeout):
    """Each one's answer, with one limit for them all."""
    deadline = time.monotonic() + timeout
    return [answer(ref, max(deadline - time.monotonic(), 0.1)) for ref in refs]


def wait_until(condition, timeout=60):
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError("the case never came to its trigger")
        time.sleep(0.02)


def keep_busy(actor, seconds=5):
    """Calls `work` for long enough that the actor has a checkpoint."""
    end = time.time() + seconds
    while time.time() < end:
        get(actor.work.remote())


def start_with_module(name, source, *size):
    """The module is the user's own. Workers find it by the driver's `sys.path`."""
    address = up(*size)
    os.mkdir(f"{DIR}/code")
    with open(f"{DIR}/code/{name}.py", "w") as file:
        file.write(source)
    sys.path.append(f"{DIR}/code")
    ray.init(address=address)
