# Bug F1907: fixed.
"""A child reads a message by `recvmsg(MSG_WAITALL)`, in a loop, and is halfway at its parent's snapshot. The descriptor
that came with the rest was dropped."""

from harness import *

CHILD = """
import socket, sys, threading, time
a, b = socket.socketpair()
b.send(b"ab")

def receive(data=b"", descriptors=()):
    while len(data) < 4:
        more, ancillary, *_ = a.recvmsg(4 - len(data), 99, socket.MSG_WAITALL)
        data, descriptors = data + more, [*descriptors, *ancillary]
    print([len(data), len(descriptors)])

threading.Thread(target=receive).start()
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
