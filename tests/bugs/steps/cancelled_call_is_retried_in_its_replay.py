# Bug R151: fixed.
"""A method with `retry_exceptions` that raises after it was cancelled is not retried. Its replay was."""

import os
import signal
import time

import harness as h
import upwell as ray


@ray.remote
class Client:
    attempts = 0

    @ray.method(retry_exceptions=True, max_task_retries=3)
    def fetch(self, began=None):
        self.attempts += 1
        if began:
            open(began, "w").close()
            while self.attempts == 11 and not ray.get_runtime_context().is_canceled():
                time.sleep(0.01)
        raise ConnectionError("the service is down")

    def count(self):
        return self.attempts

    def pid(self):
        return os.getpid()


def main():
    h.start(3, 2)
    client = Client.remote()
    pid = h.get(client.pid.remote())
    for _ in range(10):  # The first eight errors happen to bring a checkpoint each.
        ray.wait([client.fetch.options(max_task_retries=0).remote()])
    ref = client.fetch.remote(began := f"{h.DIR}/began")
    assert h.until(lambda: os.path.exists(began))
    ray.cancel(ref)
    ray.wait([ref])
    before = h.get(client.count.remote())
    if not h.CONTROL:
        os.kill(pid, signal.SIGKILL)
    try:
        after = h.get(client.count.remote())
    except ray.exceptions.RayError as error:
        after = repr(str(error))
    return h.differs(after, before)


h.run(main)
