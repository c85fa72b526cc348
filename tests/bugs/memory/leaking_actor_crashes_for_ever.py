# Bug M13: fixed.
# It takes a minute or so.
"""A simulator leaks, and is killed whenever it passes 300 MB, as the kernel would at a memory limit. It has Ray's
usual cure, `max_restarts=-1, max_task_retries=-1`, and there it starts afresh and the run finishes. Here each
recovery brings the leak back, so it is killed again at the same call, without end. The calls should finish, or fail
with an error that names the cause and the cure."""

from tools.small_memory import *

import threading

kills = []


@ray.remote(max_restarts=-1, max_task_retries=-1)
class LeakySimulator:
    def __init__(self):
        self.leaked = []

    def step(self):
        self.leaked.append(b"x" * (4 << 20))
        time.sleep(0.03)


def enforce_limit():
    while True:
        time.sleep(0.02)
        for process in psutil.process_iter():  # only this namespace's
            try:
                if "LeakySimulator" in " ".join(process.cmdline()) and process.memory_info().rss > 300 << 20:
                    process.kill()
                    kills.append(process.pid)
            except psutil.Error:
                pass


def main():
    start()
    if not CONTROL:
        threading.Thread(target=enforce_limit, daemon=True).start()
    simulator = LeakySimulator.remote()
    deadline = time.time() + 60
    for number in range(200):
        try:
            get(simulator.step.remote(), max(1, deadline - time.time()))
        except ray.exceptions.GetTimeoutError:
            print(f"after a minute it is at call {number} of 200, and has been killed {len(set(kills))} times")
            return True
        except ray.exceptions.RayError as error:
            print(error)
            return "memory" not in str(error)
    print("all 200 calls finished")


run(main)
