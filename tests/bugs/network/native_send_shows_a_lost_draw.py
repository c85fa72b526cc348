# Bug F1306: fixed.
"""A C client draws a key, sends it to a server, reads the answer and closes. The node dies two seconds later. The
server was sent a second key. Right: only the one that the task returns."""

from tools.shared_folder import *
import socket

SOURCE = r"""
#include <arpa/inet.h>
#include <unistd.h>
int open_session(int port) {
    struct sockaddr_in to = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    int key, fd = socket(AF_INET, SOCK_STREAM, 0);
    char ok;
    if (getentropy(&key, 4) || connect(fd, (void *)&to, sizeof to)) return 0;
    if (send(fd, &key, 4, 0) != 4 || recv(fd, &ok, 1, 0) != 1) return 0;
    close(fd);
    return key;
}
"""


@ray.remote
def work(path, port):
    key = ctypes.CDLL(path).open_session(port)
    time.sleep(4)
    return key


def serve(listener, keys):
    while True:
        with listener.accept()[0] as connection:
            if data := connection.recv(4):
                keys.append(int.from_bytes(data, "little", signed=True))
                connection.send(b"k")


def main():
    _, doomed, _ = cluster()
    listener, keys = socket.create_server(("127.0.0.1", 0)), []
    threading.Thread(target=serve, args=(listener, keys), daemon=True).start()
    done = on(doomed, work).remote(library(SOURCE), listener.getsockname()[1])
    until(lambda: keys)
    time.sleep(2)  # The exchange is long over.
    kill(doomed)
    key = answer(done)
    return differs(set(keys), {key})


run(main)
