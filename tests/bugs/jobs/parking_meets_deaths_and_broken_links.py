# Bug O7081: fixed.
# It takes a minute or so.
"""Jobs with random claims, sizes and priorities share five machines, which die, return and lose their links. Some read
another job's named actor. In the end one machine stays dead, and one link broken. No job may wait on an idle cluster,
and each must end with every step printed once. A number as the argument is the seed.
"""

import random
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tools.routed_hosts import *

SEED = int(next((it for it in sys.argv[1:] if it.isdigit()), 1))
JOBS, STEPS, IDLE_LIMIT_S = 6, 70, 30
JOB = f"""
import contextlib, sys, time
import upwell as ray
ray.init(namespace="lab")

@ray.remote(num_cpus=1)
class Simulator:
    steps = 0

    def step(self):
        time.sleep(0.2)
        self.steps += 1
        return self.steps

    def look(self):
        return self.steps

name, size, other = sys.argv[1:]
simulators = [Simulator.options(name=f"{{name}}-{{it}}", num_cpus=int(it > 0)).remote() for it in range(int(size) + 1)]
with contextlib.suppress(ValueError, ray.exceptions.RayActorError):  # It has yet to begin, or has ended.
    ray.get(ray.get_actor(f"{{other}}-0").look.remote())
for _ in range({STEPS}):
    print("step", *set(ray.get([it.step.remote() for it in simulators], timeout=60)))
"""


def strike(hosts, chance):
    """Two faults pass, and the last two stay."""
    for is_last in False, True:
        time.sleep(chance.uniform(2, 6))
        victim, one, other = chance.sample(hosts, 3)
        print(f"host {victim.number} dies, and {one.number} is cut off from {other.number}", flush=True)
        link = cut([one], [other])
        link.__enter__()
        time.sleep(chance.uniform(0, 4))
        victim.kill()
        if is_last:
            return link
        time.sleep(chance.uniform(2, 6))
        link.__exit__(None, None, None)
        victim.start()
        assert wait_until(lambda: is_whole(hosts), 60)


def submit_all(hosts, chance):
    Path(DIR, "job.py").write_text(JOB)
    for number in range(JOBS):
        claim = ["--cpus", str(chance.randint(2, 8)), "--priority", str(number // 2 + chance.randint(0, 1))]
        words = f"{DIR}/job.py", f"job{number}", str(chance.randint(1, 7)), f"job{chance.randrange(JOBS)}"
        print(*claim, *words[1:], flush=True)
        while f"job{number}" not in states(hosts):  # Its node may have died under it.
            subprocess.run([UPWELL, "submit", "--address", address_of(hosts), "--name", f"job{number}", *claim, *words])
        time.sleep(chance.uniform(1, 4))


def states(hosts):
    with contextlib.suppress(ValueError):
        rows = json.loads(command(hosts, "list", "jobs", "--json"))
        return {row["name"]: row["state"] for row in rows if row.get("owner")}
    return {}


def main():
    hosts, busy_at, seen = form(5), time.time(), set()
    with ThreadPoolExecutor() as pool:
        faults = pool.submit(strike, hosts, random.Random(SEED))
        submissions = pool.submit(submit_all, hosts, random.Random(-SEED))
        while len(now := states(hosts)) < JOBS or set(now.values()) != {"ended"}:
            seen |= set(now.values())
            if "running" in now.values() or not {"queued", "parked"} & set(now.values()):
                busy_at = time.time()
            if "failed" in now.values() or time.time() > busy_at + IDLE_LIMIT_S:
                print(now, *(command(hosts, "explain", name) for name, state in now.items() if state != "ended"))
                return True
            time.sleep(0.5)
        submissions.result()
        faults.result()
    assert "parked" in seen, "this seed has had no job parked"
    steps = {name: [it for it in command(hosts, "logs", name).splitlines() if it.startswith("step")] for name in now}
    return differs(steps, dict.fromkeys(now, [f"step {it + 1}" for it in range(STEPS)]))


run(main)
