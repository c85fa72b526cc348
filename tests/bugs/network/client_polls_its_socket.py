# Bug F51: fixed.
"""Before each request a client sees that nothing is waiting on its socket, as Redis's does. A replay raised an error
with no number there, and after a long pause connected after all. The server should count each request once.
With no failure, a socket refused arrays of dates, and empty ones."""

import errno
import itertools
import socket
import socketserver
import threading

from harness import *

numbers = itertools.count()


class Counter(socketserver.StreamRequestHandler):
    def handle(self):
        while self.rfile.read(8):
            self.wfile.write(np.int64(next(numbers)).tobytes())


def ask(connection):
    connection.settimeout(0)
    try:
        connection.recv(1)
    except BlockingIOError as error:
        assert error.errno == errno.EAGAIN
    connection.settimeout(None)
    connection.sendall(np.zeros((0, 3)))
    connection.sendall(date := np.zeros(1, "datetime64[s]"))
    connection.recv_into(date)
    return int(date.view(np.int64)[0])


@ray.remote
def count():
    with ray.unrecorded():
        is_first = not os.path.exists(mark := f"{DIR}/mark")
        open(mark, "w").close()
    with socket.create_connection(("127.0.0.1", 2121)) as connection:
        first = ask(connection)
        with ray.unrecorded():
            threading.Event().wait(0 if is_first else 5.2)  # The replay is slower.
        second = ask(connection)
    if is_first and not CONTROL:
        os._exit(1)
    return first, second


def main():
    server = socketserver.ThreadingTCPServer(("127.0.0.1", 2121), Counter)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    start()
    return differs((get(count.remote()), next(numbers)), ((0, 1), 2))


run(main)
