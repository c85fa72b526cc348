"""Stands in for Ray's compiled core."""

import ipaddress

from upwell import ActorID as ActorID
from upwell import JobID as JobID
from upwell import NodeID as NodeID
from upwell import ObjectRef as ObjectRef
from upwell import ObjectRefGenerator as ObjectRefGenerator
from upwell import PlacementGroupID as PlacementGroupID
from upwell import TaskID as TaskID
from upwell._as_ray import absent
from upwell.util import get_node_ip_address

RAY_INTERNAL_NAMESPACE_PREFIX = "_ray_internal_"
RAY_NODE_ID_KEY = "ray.io/node-id"
RAY_NODE_TPU_SLICE_NAME_KEY = "ray.io/tpu-slice-name"

RESOURCE_UNIT_SCALING = 10_000

__getattr__ = absent.names_of(__name__)


def is_ipv6(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).version == 6
    except ValueError:
        return False


def is_localhost(host: str) -> bool:
    return host in ("localhost", "127.0.0.1", "::1")


def build_address(host: str, port: int | str) -> str:
    return f"[{host}]:{port}" if is_ipv6(host) else f"{host}:{port}"


def parse_address(address: str) -> tuple[str, str] | None:
    host, colon, port = address.rpartition(":")
    if host.startswith("[") and host.endswith("]"):
        return host[1:-1], port
    return (host, port) if colon and ":" not in host else None


def get_localhost_ip() -> str:
    return "127.0.0.1"


def node_ip_address_from_perspective(address: str | None = None) -> str:
    return get_node_ip_address()
