"""An image of format 38 lists actors and jobs over the network, where a node of a later release refuses it.

So this file is run in each restored process, and has such a one ask the installed command.
"""

from __future__ import annotations

import subprocess
import sys

_ALL = 2**31


def adapt() -> None:
    native = sys.modules["upwell._native"]
    if not (own := getattr(native, "listing", None)) or hasattr(native.JobNotes, "identified"):
        return
    if own.__module__ == __name__:  # It has been restored before.
        return

    def listing(address: str, things: str) -> str:
        if address.startswith("unix:"):
            return str(own(address, things))
        from upwell import _launch

        command = _launch.command("upwell", "list", things, "--json", f"--limit={_ALL}", f"--address={address}")
        if (done := subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)).returncode:
            raise ConnectionError(done.stderr.strip())
        return done.stdout

    for module in filter(None, (native, sys.modules.get("upwell._as_ray.listings"))):
        vars(module).update(listing=listing)
