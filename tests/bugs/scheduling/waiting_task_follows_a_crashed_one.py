# Bug M1217: fixed.
"""Three tasks take turns with a resource of which there is one. Each reads a count from an actor, and writes it back
plus one. The first one's worker is killed in between. Seen: the others run before its retry, which then writes the old
count. Right: 3."""

from tools.moves import *


@ray.remote(num_cpus=0)
class Count:
    value, reader = 0, None

    def read(self, reader=None):
        self.reader = self.reader or reader
        return self.value, self.reader

    def write(self, value):
        self.value = value


@ray.remote(resources={"lock": 1})
def add_one(count):
    value, _ = ray.get(count.read.remote(os.getpid()))
    while not os.path.exists(f"{SHARED}/go"):
        time.sleep(0.1)
    ray.get(count.write.remote(value + 1))


def main():
    flags[1] = ["--resources", json.dumps({"lock": 1})]
    machines(3)
    count = Count.remote()
    refs = [add_one.remote(count) for _ in range(3)]
    worker = until(lambda: get(count.read.remote())[1])
    CONTROL or os.kill(worker, signal.SIGKILL)
    Path(SHARED, "go").touch()
    get(refs)
    return differs(get(count.read.remote())[0], 3)


run(main)
