# Bug S420: fixed.
"""After a power cut the founder boots from a backup of when the cluster had two nodes, and the second from an empty
disk. They go on, call a saved value expired, and ignore the good machine that boots last. Right: they wait for it."""

from tools.machines import *


def main():
    founder, emptied, good = machines = [Machine(n) for n in (1, 2, 3)]
    address = form([founder, emptied])
    founder.process.send_signal(signal.SIGSTOP)
    sh(f"cp -a {founder.dir} {DIR}/backup")
    founder.process.send_signal(signal.SIGCONT)
    good.join(address)
    assert wait_until(lambda: is_whole(address, 3), 60)
    saved = ask(address, "print(ray.put(100).hex())")

    power_off(*machines)
    if not CONTROL:
        sh(f"rm -r {founder.dir} {emptied.dir} && mv {DIR}/backup {founder.dir}")
    founder.start()
    emptied.start()
    threading.Timer(8, good.start).start()
    return differs(ask(address, f"print(ray.get(ray.ObjectRef.from_hex({saved!r})))", 60), "100")


run(main)
