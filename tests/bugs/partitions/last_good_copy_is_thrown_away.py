# Bug S1202: fixed.
"""D33, D35, D15: a value is saved on three disks, and its shard is lost only "when all of its copies have come back
empty".

Three machines of nine, which hold each other's shards, stop at the same instant. None votes. One is missed at once,
since its node has crashed, and the other two after the timeout, since they are silent. The first comes back with its
disk as it was, which has every record that was ever saved. The other two get new disks, as docs/operating.md says.
Seen: with no operator's word the shard is lost for good, and a value that was saved long before raises
`ObjectLostError`. Right: the value is read, as it is under the control, where the good disk is that of another of the
three. It also happens when all three are silent, or all crash, whenever their verdicts fall into two views."""

from tools.routed_hosts import *

WRITER = "import sys, upwell as ray; ray.init(address=sys.argv[1]); value = ray.put(42); print(value.hex())"


def main():
    hosts = form_in_order(9)
    others, rack = hosts[:6], hosts[6:]
    saved = rack[0].script(WRITER, rack[0].endpoint).communicate()[0].strip()
    ray.init(address=others[0].endpoint)
    time.sleep(2)
    shard = next(it for it in status(hosts)["shards"] if it["home"] == rack[0].id)
    assert sorted(shard["backups"]) == [host.id for host in rack[1:]]
    for host in rack:
        host.send(signal.SIGSTOP)
    with cut(rack[:2], hosts):
        kill_together(rack)
        assert wait_until(lambda: sum(node["alive"] for node in status(others)["nodes"]) == 6, 30)
    good = rack[1] if CONTROL else rack[2]
    good.start()
    time.sleep(3)
    for host in rack:
        if host is not good:
            shutil.rmtree(host.dir)
            host.start()
    read = lambda: ray.get(ray.ObjectRef.from_hex(saved))
    if (got := attempt(read, 15)) != 42:
        command(hosts, "resume")  # A fix may ask for an operator's word.
        got = attempt(read, 15)
    print(f"the good disk is node {good.number}'s; got {got}, expected 42")
    return got != 42


run(main)
