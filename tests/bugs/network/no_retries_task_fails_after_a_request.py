# Bug R1304: fixed.
"""A task with max_retries=0 sends a natively drawn key to a server, which answers. Then its node dies. It raised
NondeterminismError. Right: it returns that key."""

import http.client
import http.server
import threading

from tools.submitting import *

ORDERS = []


class Shop(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        ORDERS.append(self.rfile.read(int(self.headers["Content-Length"])).decode())
        self.send_response(200)
        self.end_headers()

    def log_message(self, *_):
        pass


@ray.remote(max_retries=0)
def order(port):
    key, connection = native_key(), http.client.HTTPConnection("127.0.0.1", port)
    connection.request("POST", "/", key)
    connection.getresponse().read()
    connection.close()
    time.sleep(5)
    return key


def main():
    start()
    server = http.server.socketserver.TCPServer(("127.0.0.1", 0), Shop)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    ref = order.remote(server.server_address[1])
    until(lambda: ORDERS)
    time.sleep(1)
    kill(node_of("tasks", "order"))
    try:
        result = get(ref)
    except ray.exceptions.RayError as error:
        result = f"{type(error).__name__}: {error}"
    print("the server has", ORDERS, "and the result is", result)
    return ORDERS != [result]


run(main)
