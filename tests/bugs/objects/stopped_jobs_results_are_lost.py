# Bug S1200: fixed.
"""B4, D6, D15, D16. A script makes twelve deterministic results of 400 kB, and hands them to another program's actor.
Later it is ended by `upwell stop`. The results can still be read. Then one machine of three dies, and those that it had
made raise TaskCancelledError for good. Right: a finished result never changes. The control does not stop the script."""

from tools.spot_machines import *

PRODUCER = """
import sys, time, numpy as np, upwell as ray
ray.init(address=sys.argv[1], namespace="app")
@ray.remote(deterministic=True, scheduling_strategy="SPREAD")
def render(i):
    return np.full(50_000, float(i))
frames = [render.remote(i) for i in range(12)]
ray.wait(frames, num_returns=12, fetch_local=False)
ray.get(ray.get_actor("shelf").put.remote(frames))
print("made", flush=True)
time.sleep(200)
"""


@ray.remote(resources={"m1": 1})
class Shelf:
    def put(self, frames):
        self.frames = frames

    def take(self):
        return self.frames


@ray.remote(resources={"m3": 1})
def firsts(frames):
    return [frame[0] for frame in ray.get(frames)]


def main():
    machines = [Machine(number) for number in (1, 2, 3)]
    address = form(machines)
    ray.init(address=address_of(address, machines[0]), namespace="app")
    shelf = Shelf.options(name="shelf").remote()
    get(shelf.put.remote([]))
    producer = subprocess.Popen(
        [sys.executable, "-c", PRODUCER, address_of(address, machines[1])], stdout=subprocess.PIPE
    )
    assert producer.stdout.readline()
    frames = get(shelf.take.remote())
    if not CONTROL:
        jobs = json.loads(upwell("list", "jobs", "--json", "--address", address).stdout)
        upwell(
            "stop", next(job["id"] for job in jobs if job["id"].startswith(machines[1].id)), "--address", address
        ).check_returncode()
    time.sleep(2)
    assert get(firsts.remote(frames)) == list(range(12))
    power_off(machines[2])
    outcomes = [attempt(lambda: bool(get(ref)[0] == i), 20) for i, ref in enumerate(frames)]
    print(set(outcomes) - {True})
    print(f"results that read as before: {outcomes.count(True)}, expected 12")
    return outcomes.count(True) != 12


run(main)
