# Bug R7714: fixed.
"""LOST state, and WRONG replies. One ordinary fault: a node dies. Default settings. An actor starts a server as its
child, and drives it by its command-line client (as with `redis-cli`, `psql`, `adb` or `curl`). After a death the
server comes back from a snapshot, or is started again, but the finished client commands are skipped. So it has lost
what they did, and the counter goes back. Right: 0 to 7. The same requests by Python's own sockets are right
(`--direct`). The control kills nothing.
"""

import socket

from harness import *

SERVER = """
import itertools, socket
listener = socket.create_server(("127.0.0.1", 9002))
for number in itertools.count():
    with listener.accept()[0] as client:
        client.send(b"%d" % number)
"""


@ray.remote
class Tickets:
    def __init__(self, is_direct):
        self.is_direct, self.server = is_direct, subprocess.Popen([sys.executable, "-S", "-c", SERVER])
        time.sleep(1)

    def take(self):
        if self.is_direct:
            with socket.create_connection(("127.0.0.1", 9002)) as connection:
                return int(connection.recv(100))
        return int(subprocess.check_output(["bash", "-c", "cat < /dev/tcp/127.0.0.1/9002"]))


def main():
    start(4)
    tickets = Tickets.remote("--direct" in sys.argv)
    taken = get([tickets.take.remote() for _ in range(4)])
    kill(node_of("actors", "Tickets"))
    taken += get([tickets.take.remote() for _ in range(4)])
    return differs(taken, list(range(8)))


run(main)
