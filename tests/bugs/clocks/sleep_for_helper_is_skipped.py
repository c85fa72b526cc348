# Bug R5: fixed.
"""A task starts a helper process, sleeps while it comes up, and then uses it. The re-run starts the helper again but
skips the sleep, and raises. It should finish."""

from tools.tallies import *

import socket

SERVER = "import socket, sys; s = socket.create_server(('127.0.0.1', int(sys.argv[1]))); s.accept()[0].send(b'42')"


@ray.remote
def double(number):
    return 2 * number


@ray.remote
def measure():
    helper = subprocess.Popen([sys.executable, "-S", "-c", SERVER, "9123"])
    time.sleep(2)
    with socket.create_connection(("127.0.0.1", 9123)) as connection:
        reading = int(connection.recv(2))
    helper.wait()
    result = ray.get(double.remote(reading))
    time.sleep(4)
    return result


def main():
    start()
    ref = measure.remote()
    node = node_of("tasks", "measure")
    time.sleep(4)
    kill(node)
    return differs(answer(ref), 84)


run(main)
