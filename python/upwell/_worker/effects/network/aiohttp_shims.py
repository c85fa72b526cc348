"""Logs aiohttp's requests at its connector."""

from __future__ import annotations

import contextlib
import functools
import socket
import sys
import zlib
from typing import Any

from upwell._worker.effects.network import relay, responses, resumed_bodies
from upwell._worker.effects.network.http_exchanges import (
    Exchange,
    await_unrecorded,
    change_by,
    is_logged,
)
from upwell._worker.patching import sites
from upwell._worker.replay import input_streams, outside, repeats


def adapt(aiohttp: Any) -> None:
    """A response is recorded as it came on the wire, and a replay is given it on a socket that leads nowhere."""
    import asyncio

    real = aiohttp.BaseConnector.connect

    class Server(asyncio.Protocol):
        def __init__(self, was_left: bool, pieces: list[bytes]) -> None:
            self._was_left, self._pieces = was_left, pieces

        def connection_made(self, transport: Any) -> None:
            self._transport = transport

        def data_received(self, _data: bytes) -> None:
            if pieces := self._pieces:
                self._pieces = []
                self._transport.write(b"".join(pieces))
                if not self._was_left:
                    self._transport.write_eof()

    async def connect_again(connector: Any, request: Any, past: Any) -> Any:
        loop, (ours, theirs) = asyncio.get_running_loop(), socket.socketpair()
        await loop.create_connection(lambda: Server(*past), sock=theirs)
        _, protocol = await loop.create_connection(connector._factory, sock=ours)
        protocol.force_close()
        return aiohttp.connector.Connection(connector, request.connection_key, protocol, loop)

    def mark_request(connection: Any, req: Any) -> Any:
        """An actor's loop records its connections, and needs to know only where a request ends."""
        transport = connection.transport
        if hasattr(transport, "begin_request") and not req.proxy and "Upgrade" not in req.headers:
            transport.begin_request(req.method, is_change=req.method not in responses.SAFE_METHODS)
            connection.add_callback(transport.end_request)
        return connection

    async def connect(self: Any, req: Any, *args: Any, **keywords: Any) -> Any:
        if not input_streams.has_own_loop():
            return mark_request(await real(self, req, *args, **keywords), req)
        if not (asker := outside.asker()) or not is_logged(req.url, req.headers):
            return await real(self, req, *args, **keywords)
        body = getattr(req.body, "_value", req.body)
        headers, checksum = list(req.headers.items()), zlib.crc32(body if isinstance(body, bytes) else b"")
        exchange = Exchange(asker[0], req.method, req.url, headers, checksum)
        if exchange.error:
            raise exchange.error
        if exchange.past:
            return await await_unrecorded(connect_again(self, req, exchange.past))
        with exchange.failing():
            across_restore = repeats.AcrossRestore(exchange.change, True)
            connection = await await_unrecorded(real(self, req, *args, **keywords))
            with contextlib.ExitStack() as on_refusal:
                on_refusal.callback(connection.close)
                # The last output snapshot found it connecting, and it may have been sent since.
                if across_restore.is_to_repeat():
                    across_restore.repeat()
                on_refusal.pop_all()
        protocol = connection.protocol

        def end() -> None:
            """Its user may leave the rest of the body unread, and then a replay needs none of that."""
            vars(protocol).pop("data_received", None)
            body = protocol._payload
            exchange.head = was_left = bool(body and not body.is_eof() and protocol.is_connected())
            exchange.end(is_whole=body is not None and (body.is_eof() or was_left))

        protocol._payload = None  # That of the last response.
        protocol.data_received = lambda data: type(protocol).data_received(protocol, exchange.add(data))
        connection.add_callback(end)
        return connection

    async def request(self: Any, method: str, *args: Any, **keywords: Any) -> Any:
        """A restore from an output snapshot resets its connection, at any point until the whole body has come."""
        ask = functools.partial(request, self, method, *args, **keywords)
        can_repeat = isinstance(keywords.get("data"), bytes | str | dict | list | tuple | None)
        across_restore = repeats.AcrossRestore(change_by(method.upper(), None), can_repeat)
        while True:
            with across_restore:
                response = await real_request(self, method, *args, **keywords)
                resumed_bodies.follow(response, ask, across_restore)
                return response

    real_request = aiohttp.ClientSession._request
    sites.replace(aiohttp.ClientSession, "_request", request)
    sites.replace(aiohttp.BaseConnector, "connect", connect)


def defer_connecting(module: Any) -> None:
    """aiohttp connects its sockets by way of this library."""
    import asyncio

    real = module.start_connection

    async def start_connection(addr_infos: Any, **options: Any) -> Any:
        loop: Any = asyncio.get_running_loop()
        is_aiohttps = sys._getframe(1).f_globals.get("__name__") == "aiohttp.connector"
        if not is_aiohttps or input_streams.has_own_loop() or not loop.records(*addr_infos[0][4][:2]):
            return await real(addr_infos, **options)
        return relay.Unconnected(lambda: real(addr_infos, **options | {"loop": relay.loop()}))

    sites.replace(module, "start_connection", start_connection)
