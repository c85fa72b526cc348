# Bug F356: fixed.
"""An actor binds a Unix socket and sets its mode. Its replay made one with the default mode. It should have its own."""

import socket
from tools.tallies import *


@ray.remote
class Server:
    def __init__(self):
        self.s = socket.socket(socket.AF_UNIX)
        self.s.bind(DIR + "/s")
        os.chmod(DIR + "/s", 0o660)
        self.s.listen()

    def pid(self):
        return os.getpid()


def main():
    start()
    s = Server.remote()
    pid = get(s.pid.remote())
    if not CONTROL:
        os.kill(pid, signal.SIGKILL)
    time.sleep(0.5)
    get(s.pid.remote())
    return differs(oct(os.stat(DIR + "/s").st_mode & 0o777), "0o660")


run(main)
