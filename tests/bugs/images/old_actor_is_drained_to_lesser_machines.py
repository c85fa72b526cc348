# Bug K2: open.
# Symptom: "got GetTimeoutError, expected"
"""A plain counter has had more calls than its fallback keeps. The machines are replaced, one drain at a time, by ones
without AVX2. None can restore its image, so it waits for ever. It should go on there."""

from harness import *
from tools.checkpoints import *


@ray.remote
class Counter:
    calls = 0

    def work(self, batch=b""):
        self.calls += 1
        return self.calls


def main():
    address = up()
    ray.init(address=address)
    old = [node["NodeID"] for node in ray.nodes()]
    counter = Counter.remote()
    calls = outgrow_fallback(counter, "Counter")
    disguise = hide_avx2()
    for name in "a", "b", "c":
        node = f"{UPWELL} node --join {address} --key-file {DIR}/cluster.key --dir {DIR}/{name} --machine {name}"
        command = ["unshare", "-m", "sh", "-c", f"{disguise} && exec {node} --cpus 1 --listen 127.0.0.1:0"]
        subprocess.Popen(command, stderr=subprocess.DEVNULL)
    assert until(lambda: sum(node["Alive"] for node in ray.nodes()) == 6)
    home = node_of("actors", "Counter")
    for node in sorted(old, key=lambda node: node == home):
        cli("drain", node)
    return differs(answer(counter.work.remote()), calls + 1)


run(main)
