# Bug K50: fixed.
"""With no failure, an async actor's transport lost data where asyncio's own does not. Each use here should give what it
gives in plain Python, and the same after a replay."""

import asyncio
import contextlib
import queue
import socket
import socketserver
import struct
import threading

from harness import *
from tools.checkpoints import *

ADDRESS = "127.0.0.1", 2121
counts = queue.Queue()


class Server(socketserver.StreamRequestHandler):
    def handle(self):
        order = self.rfile.readline()
        if order == b"take\n":
            counts.put(len(self.rfile.read()))
        elif order == b"count\n":
            with contextlib.suppress(queue.Empty):
                self.wfile.write(b"%d" % counts.get(timeout=5))
        elif order == b"give\n":
            self.wfile.write(bytes(5000))
        elif order == b"reset\n":
            self.wfile.write(bytes(1000))
            time.sleep(0.1)
            self.request.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            os.close(self.request.detach())


async def begin(order, **options):
    reader, writer = await asyncio.open_connection(*ADDRESS, **options)
    writer.write(order + b"\n")
    return reader, writer


async def taken():
    reader, writer = await begin(b"count")
    with contextlib.closing(writer):
        return await reader.read()


async def aborts_after_a_write():
    _, writer = await begin(b"take")
    writer.write(bytes(100))
    writer.transport.abort()
    return await taken()


async def waits_for_an_empty_buffer():
    _, writer = await begin(b"take")
    writer.transport.set_write_buffer_limits(1 << 30)
    writer.write(bytes(20_000_000))
    while writer.transport.get_write_buffer_size():
        await asyncio.sleep(0.01)
    writer.transport.abort()
    return await taken()


async def drops_what_finds_no_room():
    class Gauge(asyncio.Protocol):
        is_full = False

        def pause_writing(self):
            self.is_full = True

    transport, gauge = await asyncio.get_running_loop().create_connection(Gauge, *ADDRESS)
    transport.set_write_buffer_limits(1000)
    transport.write(b"take\n")
    for _ in range(50):
        transport.write(b"" if gauge.is_full else bytes(100))
    transport.write_eof()
    with contextlib.closing(transport):
        return await taken()


async def pauses_with_a_full_buffer():
    class Frames(asyncio.BufferedProtocol):
        frame, filled, total, ended = bytearray(1000), 0, 0, asyncio.Event()

        def get_buffer(self, _):
            return memoryview(self.frame)[self.filled :]

        def buffer_updated(self, count):
            self.filled, self.total = self.filled + count, self.total + count
            if self.filled == len(self.frame):
                transport.pause_reading()
                asyncio.get_running_loop().call_soon(self.go_on)

        def go_on(self):
            self.filled = 0
            transport.resume_reading()

        def connection_lost(self, _):
            self.ended.set()

    transport, frames = await asyncio.get_running_loop().create_connection(Frames, *ADDRESS)
    transport.write(b"give\n")
    await frames.ended.wait()
    return frames.total


async def reads_late_before_a_reset():
    reader, writer = await begin(b"reset", limit=100)
    await asyncio.sleep(0.5)
    with contextlib.closing(writer):
        return len(await reader.readexactly(1000))


async def writes_until_it_fails():
    _, writer = await begin(b"give")
    with contextlib.suppress(ConnectionError):
        while True:
            writer.write(bytes(1000))
            await writer.drain()


async def is_refused():
    protocols = []
    with contextlib.suppress(ConnectionRefusedError):
        await asyncio.get_running_loop().create_connection(lambda: protocols.append(1), "127.0.0.1", 1)
    return protocols


async def use_all():
    uses = aborts_after_a_write, waits_for_an_empty_buffer, drops_what_finds_no_room, pauses_with_a_full_buffer
    uses += reads_late_before_a_reset, writes_until_it_fails, is_refused
    return [repr(await asyncio.gather(use(), return_exceptions=True)) for use in uses]


@ray.remote
class Client:
    async def use(self):
        self.results = await use_all()

    async def tell(self):
        return self.results


def main():
    server = socketserver.ThreadingTCPServer(ADDRESS, Server)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    start()
    client = Client.remote()
    get(client.use.remote())
    before = get(client.tell.remote())
    lose("Client")
    after, expected = answer(client.tell.remote()), asyncio.run(use_all())
    return differs((before, after), (expected, expected))


run(main)
