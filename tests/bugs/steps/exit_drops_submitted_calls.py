# Bug S7000: fixed.
"""LOST, silently. It takes no fault: a task that ends by `sys.exit` or `os._exit`, with default options. Seen: a
task hands 20 MB to an actor, makes a small call, prints, and exits with 7. Neither call ever reaches the actor, in
any of its four attempts. The same happens to an actor that calls `os._exit`, and to a worker that signals itself.
Right: each arrives once, as with `UPWELL_WORKERS_WAIT=1` (the control), or with a small argument.
"""

from harness import *

if CONTROL:
    os.environ["UPWELL_WORKERS_WAIT"] = "1"


@ray.remote
class Store:
    def __init__(self):
        self.got = []

    def add(self, name, value=None):
        self.got.append(name)

    def all(self):
        return self.got


@ray.remote
def give_up(store, how):
    store.add.remote(f"{how}: weights", np.ones(20 << 20, np.uint8))
    store.add.remote(f"{how}: note")
    print("the weights are handed over", flush=True)
    sys.exit(7) if how == "sys.exit" else os._exit(7)


def main():
    start(3, 2)
    store, right = Store.remote(), []
    for how in "sys.exit", "os._exit":
        right += [f"{how}: weights", f"{how}: note"]
        try:
            get(give_up.remote(store, how))
        except ray.exceptions.WorkerCrashedError as error:
            print("the driver is told:", " ".join(str(error).split())[:200])
    time.sleep(5)
    got = get(store.all.remote())
    print(f"the actor got {got}; {len(right) - len(got)} of {len(right)} calls that had returned an ID were lost")
    return got != right


run(main)
