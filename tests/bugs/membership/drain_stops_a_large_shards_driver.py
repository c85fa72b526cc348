# Bug M7308: fixed.
"""A driver's shard has a million small values. Its node is drained, and later comes back. Each time the new primary
began to replay the log only once it had been handed the shard, so the driver stood still as long as after a kill.
Right: a planned handover costs a small part of that, and every value is as it was."""

import threading

from tools.booting_nodes import *

COUNT = 1_000_000


def rebuilds_ms(nodes, home):
    lines = [line for node in nodes for line in node.said(f"a shard is rebuilt shard={home.id}")]
    return [int(line.rpartition("took_ms=")[2].split()[0]) for line in sorted(lines)]


def main():
    *_, home = nodes = cluster(4)
    ray.init(address=f"{home.ip}:7733")
    with ray.batch():
        held = [ray.put(b"%0200d" % number) for number in range(COUNT)]
    later, is_over = [], threading.Event()

    def keep_putting():
        while not is_over.wait(0.01):
            later.append(ray.put(len(later)))

    (putting := threading.Thread(target=keep_putting)).start()
    home.process.terminate()
    home.process.wait()
    home.start()
    assert wait_until(lambda: is_whole(4) and len(rebuilds_ms(nodes, home)) == 2, 90)
    home.kill()
    assert wait_until(lambda: len(rebuilds_ms(nodes, home)) == 3, 60)
    is_over.set()
    putting.join()
    *planned_ms, killed_ms = rebuilds_ms(nodes, home)
    print(f"the drain and the return took {planned_ms} ms, and the kill {killed_ms}")
    is_right = get(held[::997]) == [b"%0200d" % it for it in range(0, COUNT, 997)]
    is_right &= get(later) == list(range(len(later)))
    return differs((is_right, sum(planned_ms) < killed_ms), (True, True))


run(main)
