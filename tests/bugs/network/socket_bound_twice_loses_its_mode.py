# Bug F356: fixed.
"""An actor has bound a Unix socket anew, and set its mode each time. Its replay left one with the default mode."""

import socket

from tools.placement import *


@ray.remote
class Server:
    def listen(self, path):
        if hasattr(self, "socket"):
            self.socket.close()
            os.remove(path)
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.bind(path)
        os.chmod(path, 0o660)
        self.socket.listen()

    def pid(self):
        return os.getpid()


def main():
    start(1)
    server, path = Server.remote(), f"{DIR}/s"
    get([server.listen.remote(path) for _ in range(2)])
    if not CONTROL:
        os.kill(get(server.pid.remote()), signal.SIGKILL)
    time.sleep(0.5)
    get(server.pid.remote())
    return differs(oct(os.stat(path).st_mode & 0o777), "0o660")


run(main)
