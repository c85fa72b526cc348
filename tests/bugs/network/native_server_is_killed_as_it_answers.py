# Bug K13: fixed.
"""An actor serves by gRPC or by datagrams, and its node dies while a client asks. It came back without all that it had
been sent since its last reply. Right: it has each request that it has answered, in the place that it said."""

import socket
import threading

import grpc
from harness import *

ADDRESS = "127.0.0.1", 2123
TARGET = "{}:{}".format(*ADDRESS)


class Base:
    def enter(self, request):
        self.entries.append(request)
        return b"%d" % (len(self.entries) - 1)

    def tell(self):
        return self.entries


@ray.remote
class Grpc(Base):
    async def start(self):
        async def enter(request, _context):
            return self.enter(request)

        self.entries, self.server = [], grpc.aio.server()
        handlers = {"enter": grpc.unary_unary_rpc_method_handler(enter)}
        self.server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("book", handlers)])
        self.server.add_insecure_port(TARGET)
        await self.server.start()


@ray.remote
class Datagrams(Base):
    def start(self):
        self.entries, self.socket = [], socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind(ADDRESS)
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        import ctypes

        libc, request, sender = ctypes.CDLL(None), ctypes.create_string_buffer(16), ctypes.create_string_buffer(16)
        while True:
            size = libc.recvfrom(self.socket.fileno(), request, 16, 0, sender, ctypes.byref(ctypes.c_int(16)))
            if size > 0:
                place = self.enter(request.raw[:size])
                libc.sendto(self.socket.fileno(), place, len(place), 0, sender, 16)


def ask_by_grpc(request):
    with grpc.insecure_channel(TARGET, [("grpc.use_local_subchannel_pool", 1)]) as channel:
        return channel.unary_unary("/book/enter")(request, timeout=20)


def ask_by_datagram(request):
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(2)
        client.sendto(request, ADDRESS)
        return client.recv(16)


def keep_asking(ask, answered, is_done):
    while not is_done.is_set():
        try:
            answered.append((int(ask(request := os.urandom(8))), request))
        except (OSError, grpc.RpcError):
            time.sleep(0.02)


def loses_any(kind, name, ask):
    server, answered, is_done = kind.remote(), [], threading.Event()
    get(server.start.remote())
    (client := threading.Thread(target=keep_asking, args=(ask, answered, is_done), daemon=True)).start()
    until(lambda: len(answered) >= 5)
    kill(node_of("actors", name))
    goes_on = until(lambda wanted=len(answered) + 5: len(answered) >= wanted, 60)
    is_done.set()
    client.join()
    entries = dict(enumerate(get(server.tell.remote())))
    return differs((goes_on, [it for it in answered if entries.get(it[0]) != it[1]]), (True, []))


def main():
    start(5)
    return loses_any(Grpc, "Grpc", ask_by_grpc) or loses_any(Datagrams, "Datagrams", ask_by_datagram)


run(main)
