# Bug R540: fixed.
"""A task has a connection open, and logs a count that a race has decided. Its replay comes to another, and goes on for
the sake of that connection. It should return what its log has."""

from tools.shared_folder import *
import itertools
import socket


@ray.remote
def race(server):
    with socket.create_connection(server):
        counter, is_over = itertools.count(), []
        (racer := threading.Thread(target=lambda: any(is_over for _ in counter))).start()
        time.sleep(0.01)
        is_over.append(True)
        racer.join()
        with open(f"{SHARED}/log", "a") as log:
            print(count := str(next(counter)), file=log)
        os.mkdir(f"{SHARED}/logged")
        while not os.path.exists(f"{SHARED}/killed"):
            time.sleep(0.05)
    return [count]


def main():
    _, doomed, _ = cluster()
    with socket.create_server(("127.0.0.1", 0)) as server:
        done = on(doomed, race).remote(server.getsockname())
        until(Path(SHARED, "logged").exists)
        kill(doomed)
        Path(SHARED, "killed").touch()
        return differs([answer(done)], [Path(SHARED, "log").read_text().split()])


run(main)
