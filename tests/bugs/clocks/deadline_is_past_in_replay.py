# Bug R5: fixed.
"""A task starts a helper server, and polls it for up to 5 s. On the next machine the server needs a second longer.
The re-run has the old deadline but then reads the real clock, so it times out at once. It should finish."""

from tools.tallies import *

import socket


@ray.remote
def double(number):
    return 2 * number


@ray.remote
def simulate(marker):
    command = f"mkdir {marker} 2> /dev/null || sleep 1; exec {sys.executable} -m http.server 9123 -b 127.0.0.1"
    server = subprocess.Popen(command, shell=True, stdout=subprocess.DEVNULL)
    deadline = time.time() + 5
    while socket.socket().connect_ex(("127.0.0.1", 9123)):
        if time.time() > deadline:
            raise TimeoutError("the server did not come up")
        time.sleep(0.1)
    result = ray.get(double.remote(21))
    time.sleep(8)
    server.kill()
    return result


def main():
    start()
    ref = simulate.remote(os.path.join(DIR, "has_started"))
    node = node_of("tasks", "simulate")
    time.sleep(6)
    kill(node)
    return differs(answer(ref), 42)


run(main)
