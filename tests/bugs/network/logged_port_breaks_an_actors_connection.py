# Bug R2303: fixed.
"""An actor has used a thread pool, and keeps a connection, whose local port it has written to its log. Its node dies.
Right: the connection is made again, and its calls are answered."""

from tools.shared_folder import *
import concurrent.futures
import contextlib
import socket
import socketserver


@ray.remote
class Client:
    def __init__(self, server, path):
        self.connection = socket.create_connection(server)
        with concurrent.futures.ThreadPoolExecutor(3) as pool:
            list(pool.map(abs, range(3)))
        with open(path, "a") as log:
            print("connected", self.connection.getsockname(), file=log)

    def echo(self):
        self.connection.sendall(b"b")
        return self.connection.recv(1)


class Echo(socketserver.BaseRequestHandler):
    def handle(self):
        with contextlib.suppress(OSError):
            while data := self.request.recv(1):
                self.request.sendall(data)


def main():
    _, doomed, _ = cluster()
    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Echo)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    client = on(doomed, Client).remote(server.server_address, f"{SHARED}/log")
    get(client.echo.remote())
    kill(doomed)
    return differs([answer(client.echo.remote()) for _ in range(3)], [b"b"] * 3)


run(main)
