# Bug R7168: fixed.
"""ERROR in place of a result; one killed worker. A task's four threads each look up a named actor and call it. After
the task's worker has been killed, a `get_actor` raises `ObjectExpiredError`, though the actor lives. Right: every
lookup finds it. It takes a few tries, each with six new tasks and one kill. The cause is not known. A lookup is a
submission and then a `get` of its answer (crates/client/src/session.rs:438), and that answer has gone. A guess: the
task's first output snapshot cuts the history that held it, while a restored thread still has to read it. In 12
rounds, all 15 errors were among their task's first six lookups. `list_named_actors` fails alike. Calls and puts did
not, in 13 and 16 rounds. With `checkpoint="every_output"` on the task (`--every`) it did not show in 70 s. 0.2.0 has
it too. Fix: find which cut drops the answer. Meanwhile `inquire` could ask again when its answer has expired.
"""

from tools.lost_actors import *

import collections
import random
from concurrent.futures import ThreadPoolExecutor


@ray.remote(num_cpus=0)
class Weights:
    def version(self):
        return 1


@ray.remote(num_cpus=0, **({"checkpoint": "every_output"} if "--every" in sys.argv else {}))
def roll_out(seconds):
    def keep_asking(_):
        errors, until = [], time.monotonic() + seconds
        while time.monotonic() < until:
            try:
                ray.get(ray.get_actor("weights").version.remote())
            except ray.exceptions.RayError as error:
                errors.append(type(error).__name__)
            time.sleep(random.choice([0.002, 0.01, 0.03]))
        return errors

    with ThreadPoolExecutor(4) as pool:
        return sum(pool.map(keep_asking, range(4)), [])


def main():
    start()
    weights, errors = Weights.options(name="weights", **on(0)).remote(), collections.Counter()
    get(weights.version.remote())
    node, until, rounds = (
        psutil.Process(harness._pids[ray.nodes()[1]["NodeID"]]),
        time.time() + (20 if CONTROL else 100),
        0,
    )
    while not errors and time.time() < until:
        refs, rounds = [roll_out.options(**on(1)).remote(2) for _ in range(6)], rounds + 1
        time.sleep(random.uniform(0.5, 1.5))
        if not CONTROL:
            harness._kill_all([worker for server in node.children() for worker in server.children()])
        errors.update(sum(get(refs, 90), []))
    print(f"in {rounds} rounds: {dict(errors) or 'every lookup found the actor'}")
    return errors


run(main)
