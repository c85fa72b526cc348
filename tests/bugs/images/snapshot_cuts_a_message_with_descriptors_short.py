# Bug F1907: fixed.
"""A child is halfway through `recvmsg(MSG_WAITALL)`, with room for descriptors, at its parent's snapshot. That returns
early. Right: it has all four bytes, and the descriptor."""

from harness import *

CHILD = """
import socket, sys, threading, time
a, b = socket.socketpair()
b.send(b"ab")
threading.Thread(target=lambda: print([len(it) for it in a.recvmsg(4, 99, socket.MSG_WAITALL)[:2]])).start()
time.sleep(0.3), print(flush=True), sys.stdin.read()
socket.send_fds(b, [b"cd"], [1])
"""


def task(is_saved):
    child = subprocess.Popen([sys.executable, "-Sc", CHILD], stdin=-1, stdout=-1, text=True)
    child.stdout.readline()
    if is_saved:
        with ray.unrecorded(saves=True):
            now = time.time()
        ray.get(ray.remote(lambda it: it).remote(now))
    return child.communicate()[0].strip()


def main():
    start()
    return differs(get(ray.remote(task).remote(not CONTROL)), task(False))


run(main)
