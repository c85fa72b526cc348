# Bug F12: fixed.
"""A task sends a robot orders, waits for each answer by `select`, closes the socket and loses its worker. Its replay
sent them again."""

from harness import *
from tools.pauses import *

import select
import socket
import socketserver
import threading

pause = Pause(DIR)


@ray.remote
def control(address, ledger):
    heard = []
    with socket.create_connection(address) as connection:
        for number, timeout in enumerate([None, 5, 0.01, 0]):
            assert select.select([], [connection], [], 5)[1] == [connection]
            connection.sendall(b"%d\n" % number)
            while not select.select([connection], [], [connection], timeout)[0]:
                pass
            heard.append(connection.recv(100))
            while select.select([connection], [], [], 0.02)[0]:
                heard.append(connection.recv(100))
    ray.get(ledger.add.remote(len(heard)))
    pause()
    return heard


def main():
    class Robot(socketserver.StreamRequestHandler):
        def handle(self):
            for line in self.rfile:
                orders.append(int(line))
                time.sleep(0.05)
                self.wfile.write(b"%d" % len(orders))

    start(1)
    orders, server = [], socketserver.ThreadingTCPServer(("127.0.0.1", 0), Robot)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    task = control.remote(server.server_address, Ledger.remote())
    pause.kill_worker()
    return differs("answers and orders", (outcome(task), orders), ([b"1", b"2", b"3", b"4"], [0, 1, 2, 3]))


run(main)
