# Bug F12: fixed.
"""A task sends a robot five orders over a bare socket, whose answers a second thread reads. It closes that, and
loses its node before any call. Its replay sends them again. Right: the robot gets each once."""

from harness import *
from tools.pauses import *

import socket
import socketserver
import threading

pause = Pause(DIR)


@ray.remote
def control(address):
    with socket.create_connection(address) as connection, connection.makefile() as replies:
        for number in range(5):
            connection.sendall(b"%d\n" % number)
            (reader := threading.Thread(target=replies.readline)).start()
            reader.join()
    pause()


def main():
    class Robot(socketserver.StreamRequestHandler):
        def handle(self):
            for line in self.rfile:
                orders.append(int(line))
                self.wfile.write(b"done\n")

    start()
    orders, server = [], socketserver.ThreadingTCPServer(("127.0.0.1", 0), Robot)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    task = control.remote(server.server_address)
    pause.kill_node()
    return differs("orders", outcome(task) or orders, [*range(5)])


run(main)
