# Bug N1606: fixed.
# It takes a minute or so.
"""One link stops taking new connections, and keeps those that it has. A task at one end waits for ever for a saved
value of 80 kB at the other. The value should come by another way."""

from tools.routed_hosts import *


@ray.remote
def total(array):
    return int(array.sum())


def main():
    hosts = form(6)
    owner = next(host for host in hosts if host not in with_role(hosts, "leader"))
    copies = next(shard["backups"] for shard in status(hosts)["shards"] if shard["home"] == owner.id)
    reader = next(host for host in hosts[::-1] if host is not owner and host.id not in copies)
    ray.init(address=owner.endpoint)
    there = total.options(resources={f"m{reader.number}": 1})
    value = ray.put(np.ones(10_000))
    assert get(there.remote(np.ones(3))) == 3
    with cut([owner], [reader], "drop" if CONTROL else "tcp flags syn / syn,ack drop"):
        got = attempt(lambda: ray.get(there.remote(value)), 75)
    print(f"got {got}, expected 10000")
    return got != 10_000


run(main)
