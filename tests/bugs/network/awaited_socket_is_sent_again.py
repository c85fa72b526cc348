# Bug F12: fixed.
"""A task talks to a robot by TLS, waits for it by `poll`, by a selector and beside another, and logs by HTTP. It closes
each socket and loses its worker. Its replay sent it all again. It also guessed by the clock what `select` had found."""

from harness import *
from tools.pauses import *

import logging.handlers
import select
import selectors
import socket
import socketserver
import ssl
import threading

pause = Pause(DIR)
CERTIFICATE, KEY = f"{DIR}/certificate", f"{DIR}/key"


def trust():
    return ssl.create_default_context(cafile=CERTIFICATE)


def by_tls(address):
    with socket.create_connection(address) as plain:
        plain.sendall(b"tls\n")
        before = plain.recv(100)
        with trust().wrap_socket(plain, server_hostname="127.0.0.1") as connection, connection.makefile() as replies:
            connection.sendall(b"secret\n")
            return before, replies.readline(), connection.getpeercert()["subject"], connection.version()


def by_poll(address):
    with socket.create_connection(address) as connection:
        (poll := select.poll()).register(connection, select.POLLIN)
        connection.sendall(b"poll\n")
        misses = 0
        while not poll.poll(10):
            misses += 1
        return misses, connection.recv(100)


def by_selector(address):
    heard = []
    with selectors.DefaultSelector() as selector:
        for order in b"slow\n", b"quick\n":
            (connection := socket.create_connection(address)).setblocking(False)
            selector.register(connection, selectors.EVENT_READ, order)
            connection.send(order)
        while selector.get_map():
            for key, _ in selector.select():
                heard.append((key.data, key.fileobj.recv(100)))
                selector.unregister(key.fileobj).fileobj.close()
    return heard


def by_select(address):
    with socket.create_connection(address) as one, socket.create_connection(address) as other:
        one.sendall(b"one\n")
        time.sleep(0.2)
        ready = select.select([other, one], [], [], 0.01)[0]
        time.sleep(0.3)
        heard = [it.recv(100) for it in ready]
        other.sendall(b"other\n")
        return heard, select.select([one, other], [], [])[0][0].recv(100)


def by_log(port):
    (logger := logging.Logger("robot")).addHandler(logging.handlers.HTTPHandler(f"127.0.0.1:{port}", "/", "POST"))
    logger.warning("moved")


@ray.remote
def control(address, port, ledger):
    with ray.unrecorded():  # No savepoint follows this, so the replay begins at the first line.
        os.urandom(1)
    heard = [talk(address) for talk in (by_tls, by_poll, by_selector, by_select)]
    by_log(port)
    ray.get(ledger.add.remote(heard))
    pause()
    return heard


def main():
    class Robot(socketserver.BaseRequestHandler):
        def handle(self):
            connection = self.request
            while order := connection.recv(100):
                orders.append(order.decode().strip())
                time.sleep(0.3 if order == b"slow\n" else 0.05)
                connection.sendall(b"%d\n" % len(orders))
                if order == b"tls\n":
                    connection = context.wrap_socket(connection, server_side=True)

    request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    start(1)
    subprocess.run(["openssl", *request.split(), "-keyout", KEY, "-out", CERTIFICATE], check=True, capture_output=True)
    (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(CERTIFICATE, KEY)
    orders, server = [], socketserver.ThreadingTCPServer(("127.0.0.1", 0), Robot)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    log_server, _ = serve(lambda *_: orders.append("log") or "")
    ledger = Ledger.remote()
    task = control.remote(server.server_address, log_server.server_port, ledger)
    pause.kill_worker()
    heard = outcome(task)
    expected = ["log", "one", "other", "poll", "quick", "secret", "slow", "tls"]
    return differs("orders and calls", (sorted(orders), get(ledger.read.remote())), (expected, [heard]))


run(main)
