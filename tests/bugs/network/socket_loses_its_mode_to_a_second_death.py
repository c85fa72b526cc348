# Bug F356: fixed.
"""An actor has bound a Unix socket twice, and its replay dies between the two. The next left the default mode."""

import socket

from tools.placement import *


@ray.remote
class Server:
    def listen(self, path, mode):
        if hasattr(self, "socket"):
            with ray.unrecorded(saves=False):
                if os.path.exists(f"{DIR}/die"):
                    os.remove(f"{DIR}/die")
                    os.kill(os.getpid(), signal.SIGKILL)
            self.socket.close()
            os.remove(path)
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.bind(path)
        os.chmod(path, mode)
        self.socket.listen()

    def pid(self):
        return os.getpid()


def main():
    start(1)
    os.mkdir(folder := f"{DIR}/sockets")
    server, path = Server.remote(), f"{folder}/s"
    get([server.listen.remote(path, mode) for mode in (0o600, 0o660)])
    if not CONTROL:
        open(f"{DIR}/die", "w").close()
        os.kill(get(server.pid.remote()), signal.SIGKILL)
        assert until(lambda: not os.path.exists(f"{DIR}/die"), 60)
    get(server.pid.remote())
    return differs((oct(os.stat(path).st_mode & 0o777), os.listdir(folder)), ("0o660", ["s"]))


run(main)
