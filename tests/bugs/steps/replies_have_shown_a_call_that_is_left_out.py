# Bug R114: fixed.
"""A threaded actor's call has no retries. Its worker is killed after another reply has shown what it did. The
actor goes on without that call, and gives one number twice. It should give the next."""

from harness import *


@ray.remote(max_restarts=-1, max_task_retries=0, max_concurrency=2)
class Server:
    requests = 0

    def handle(self, seconds=0):
        self.requests += 1
        number = self.requests
        time.sleep(seconds)
        return number, os.getpid()


def numbers_around_a_lost_call():
    ray.init(num_cpus=2)
    server = Server.remote()
    get(server.handle.remote())
    slow = server.handle.remote(1 if CONTROL else 30)
    time.sleep(0.2)  # For its thread to count it.
    before, pid = get(server.handle.remote())
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    ray.wait([slow], timeout=20)
    return before, get(server.handle.remote())[0]


def main():
    before, after = numbers_around_a_lost_call()
    return differs(after, before + 1)


run(main)
