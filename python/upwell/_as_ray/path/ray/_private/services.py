"""Stands in for the module that starts Ray's own processes."""

import contextlib
import socket

import upwell
from upwell._as_ray import absent
from upwell._core.process import process

__getattr__ = absent.names_of(__name__)


def get_node_ip_address() -> str:
    """It never connects: a driver's last bars are drawn while it shuts down, and `init()` would wait for that."""
    if process.is_worker:
        return upwell.util.get_node_ip_address()
    if attachment := process.attachment:
        with contextlib.suppress(ConnectionError):
            session = attachment.session
            return str(next(node["host"] for node in session.members() if node["id"] == session.node_id))
    try:
        return socket.gethostbyname(socket.gethostname())
    except OSError:
        return "127.0.0.1"
