"""*Noise* is what no replay would repeat: entropy that is not recorded, or an address in a value that is given away.

The process is saved before anybody is shown what may rest on it. Here are the draws that do not count.
"""

from __future__ import annotations

from importlib.machinery import ExtensionFileLoader
from typing import Any

from upwell._native import Noise
from upwell._worker.inputs import questions

_IN_TLS = {
    "ssl:SSLContext": "__new__",
    "ssl:SSLSocket": "do_handshake",
    "ssl:SSLObject": "do_handshake",
}
"""What is said over a connection does not depend on its keys."""


def install() -> None:
    Noise.watch()
    questions.replace_all(_IN_TLS, _ignoring)
    for name in "create_module", "exec_module":  # Most that draw as they load do so for an allocator, or for hashes.
        setattr(ExtensionFileLoader, name, _ignoring(getattr(ExtensionFileLoader, name), name))


def _ignoring(real: Any, _name: str) -> Any:
    def call(*args: Any, **keywords: Any) -> Any:
        was_ignored = Noise.set_ignored(True)
        try:
            return real(*args, **keywords)
        finally:
            Noise.set_ignored(was_ignored)

    return call
