"""HTTP requests by httpx and aiohttp, which have sockets of their own. One whose response is logged is not sent again.

One that was half read at the death is asked for again, since the rest of it has died with its connection.
"""

from upwell._worker.effects.network import aiohttp_shims, httpx_shims
from upwell._worker.patching.import_hooks import when_imported


def install() -> None:
    when_imported("httpx", httpx_shims.adapt)
    when_imported("aiohttp", aiohttp_shims.adapt)
    when_imported("aiohappyeyeballs", aiohttp_shims.defer_connecting)
