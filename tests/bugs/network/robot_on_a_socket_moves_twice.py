# Bug F12: fixed.
"""A task sends a robot five orders over a bare socket, and loses its node while that is open. Its replay sent them
again, though it had asked for no retries. Right: the robot gets each once, and the outcome is said to be unknown."""

from harness import *
from tools.pauses import *

import socket
import socketserver
import threading

pause = Pause(DIR)


@ray.remote(max_retries=0)
def control(address, ledger):
    with socket.create_connection(address) as connection, connection.makefile() as replies:
        for number in range(5):
            connection.sendall(b"%d\n" % number)
            ray.get(ledger.add.remote(replies.readline()))
        pause()


def main():
    class Robot(socketserver.StreamRequestHandler):
        def handle(self):
            for line in self.rfile:
                orders.append(int(line))
                self.wfile.write(b"done\n")

    start()
    orders, server, ledger = [], socketserver.ThreadingTCPServer(("127.0.0.1", 0), Robot), Ledger.remote()
    threading.Thread(target=server.serve_forever, daemon=True).start()
    task = control.remote(server.server_address, ledger)
    pause.kill_node()
    is_unknown = "unknown whether" in str(outcome(task))
    return differs("orders", (orders, is_unknown), ([*range(5)], not CONTROL))


run(main)
