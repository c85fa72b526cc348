# Bug F18: fixed.
"""A task posts 100 MB from a generator by httpx's async client, which read all of it into memory before it connected.
Right: no more than 65 MB are read ahead."""

from harness import *
from tools.pauses import *

import asyncio
import contextlib


@ray.remote
def upload():
    import httpx

    async def body():
        while len(sizes) < 100:
            sizes.append(1 << 20)
            yield bytes(sizes[-1])

    async def post():
        async with httpx.AsyncClient() as client:
            await client.post("http://127.0.0.1:1", content=body())

    sizes = []
    with contextlib.suppress(httpx.ConnectError):
        asyncio.run(post())
    return len(sizes)


def main():
    start()
    return differs("MB read ahead", max(get(upload.remote()), 65), 65)


run(main)
