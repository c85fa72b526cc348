"""A site may give each Slurm job a TMPDIR of its own, and remove it afterwards. An image still names the old one."""

from __future__ import annotations

import json
import os
import sys

from upwell._core.recording import unrecorded
from upwell._native import Variables

_CARRIER = "UPWELL_SCRATCH_FOLDERS"


def of_this_node() -> dict[str, str]:
    """As one variable, which an image of any release can be handed."""
    with unrecorded():
        return {
            _CARRIER: json.dumps({it: os.environ[it] for it in os.environ if Variables.is_scratch(os.fsencode(it))})
        }


@unrecorded()
def settle_in() -> None:
    """Code may have kept a folder's name, so it is made again, as for a replay. Failing that, the node's is taken."""
    nodes = {"TMPDIR": "/tmp"} | json.loads(os.environ.pop(_CARRIER, "{}"))
    for name, present in nodes.items():
        if not _keep_usable(name, os.environ.get(name), present):
            os.environ[name] = present
    tempfile = sys.modules.get("tempfile")
    if tempfile and tempfile.tempdir and not _keep_usable("TMPDIR", tempfile.tempdir, nodes["TMPDIR"]):
        vars(tempfile).update(tempdir=None)


def _keep_usable(name: str, former: str | bytes | None, present: str) -> bool:
    return former is None or Variables.keep_usable(os.fsencode(name), os.fsencode(former), os.fsencode(present))
