# Bug R286: fixed.
"""A plain actor's call has made a call, and is stuck. It is cancelled, and its actor is restarted with `kill`. The call
was run again, and so the actor was stuck again."""

from tools.placement import *


@ray.remote(num_cpus=0)
def note():
    pass


@ray.remote(num_cpus=0, max_restarts=-1)
class Worker:
    def stuck(self, begun):
        if not CONTROL:
            ray.get(note.remote())
        with ray.unrecorded():
            Path(begun).touch()
        time.sleep(600)

    def ping(self):
        return "pong"


def main():
    ray.init(num_cpus=2)
    worker = Worker.options(max_restarts=2 if "--limited" in sys.argv else -1).remote()
    call = worker.stuck.remote(begun := DIR + "/begun")
    assert until(lambda: os.path.exists(begun))
    ray.cancel(call)
    ray.kill(worker, no_restart=False)
    return differs(answer(worker.ping.remote()), "pong")


run(main)
