# Bug O7071: fixed.
"""`ray.util.state.get_actor` is asked about an actor that waits for a GPU. No fault. Seen: ALIVE, while
`list_actors` says PENDING_CREATION. Each question also leaves a call in the actor's queue, and takes a second if it
is busy. `name`, `class_name` and `node_id` raise. Right: the two agree. The control's actor needs no GPU.
"""

from tools.lab_software import *

PROGRAM = """
    import sys, time
    import ray
    from ray.util import state

    learner = ray.remote(num_gpus=int(sys.argv[1]))(type("Learner", (), {})).remote()
    time.sleep(5)
    print(state.get_actor(learner._actor_id.hex()).state, state.list_actors()[0].state)
"""


def main():
    up(1, 2)
    got, listed = as_ray(PROGRAM, int(not CONTROL)).split()[-2:]
    return differs(got, listed)


run(main)
