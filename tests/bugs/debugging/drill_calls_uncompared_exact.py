# Bug O8: fixed.
"""Two actors read a clock unseen, so a replay changes their state. One is async and one has a thread, so `upwell
run --drill` compares nothing of them, reports "exact" and exits with 0. It must not say that of an actor whose state
came back different."""

import re

from tools.commands import *

PROGRAM = """
    import os, threading, time
    import upwell as ray

    def move(self, name, step):
        self.position += time.time_ns.__wrapped__() // 1000 % 10**9
        trace = os.open("trace", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        os.write(trace, f"{name} {step} {self.position}\\n".encode())
        os.close(trace)

    @ray.remote
    class Server:
        def __init__(self):
            self.position = 0

        async def step(self, step):
            move(self, "Server", step)

    @ray.remote
    class Robot:
        def __init__(self):
            self.position = 0
            threading.Thread(target=time.sleep, args=[600], daemon=True).start()

        def step(self, step):
            move(self, "Robot", step)

    for actor in Server.remote(), Robot.remote():
        for step in range(4):
            ray.get(actor.step.remote(step))
"""


def main():
    text = PROGRAM.replace("async ", "").replace(".start()", "") if CONTROL else PROGRAM
    status, _, report = command("run", "--drill", "--cpus", 2, script("drift.py", text), timeout=150)
    print(report)
    trace = {tuple(line.split()) for line in lines("trace")}
    changed = {name for name, step, _ in trace if sum(row[:2] == (name, step) for row in trace) > 1}
    passed = sorted(name for name in changed if re.search(rf"{name}\s+exact", report))
    print(f"status {status}; came back different: {sorted(changed)}; of those called exact: {passed}, expected none")
    return passed or status == "hung"


run(main)
