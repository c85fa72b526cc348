# Bug M7107: fixed.
"""A broken promise, with no fault: once an actor has started a thread, each call costs more than the last. The
actor's constructor starts one thread, and joins it. Its method is empty. The first 2,000 calls take tens of
microseconds each. After 12,000 each takes about 5 ms, and that goes on rising by about 0.45 µs with every call. An
idle daemon thread or a `ThreadPoolExecutor` does the same. With no thread (the control) a call stays at about 10 µs.
"""

from tools.measured_nodes import *


@ray.remote
class Simulator:
    def __init__(self):
        if not CONTROL:
            loader = threading.Thread(target=print, args=["loaded"])
            loader.start()
            loader.join()

    def step(self):
        pass


def main():
    nodes = cluster(3)
    simulator = Simulator.remote()
    get(simulator.step.remote())
    [worker] = [it for node in nodes for it in node.family() if "Simulator" in " ".join(it.cmdline())][:1]
    costs_us, end_s = [], time.monotonic() + 150
    while len(costs_us) < 6 and time.monotonic() < end_s:
        before_s = sum(worker.cpu_times()[:2])
        for _ in range(10):
            with ray.batch():
                refs = [simulator.step.remote() for _ in range(200)]
            get(refs)
        costs_us.append(round((sum(worker.cpu_times()[:2]) - before_s) / 2000 * 1e6))
    print("processor time of a call in µs, for each 2,000 calls:", *costs_us)
    return costs_us[-1] > 1000 and costs_us[-1] > 2 * costs_us[1]


run(main)
