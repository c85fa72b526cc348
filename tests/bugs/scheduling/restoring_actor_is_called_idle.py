# Bug N983: fixed.
"""An actor is loading its checkpoint. `upwell list actors` called it idle or running. It should say so."""

from harness import *
from tools.checkpoints import *

LOADING = Path(DIR, "loading")


@ray.remote(checkpoint="pickle_every_call")
class Buffer:
    def __init__(self, loading):
        self.loading = loading

    def __upwell_save__(self):
        return self.loading

    def __upwell_restore__(self, loading):
        self.loading = loading
        with ray.unrecorded(saves=False):
            if loading.with_name("killed").exists():
                loading.touch()
                time.sleep(200)

    def size(self):
        return 0


def main():
    start()
    buffer = Buffer.remote(LOADING)
    listed = lambda: json.loads(cli("list", "actors", "--json"))[0]
    assert until(lambda: get(buffer.size.remote()) == 0 and listed()["restores_from"] == "pickle")
    if CONTROL:
        return False
    LOADING.with_name("killed").touch()
    ray.kill(buffer, no_restart=False)
    waiting = buffer.size.remote()
    assert until(LOADING.exists, 60)
    return differs(listed()["state"], "replaying")


run(main)
