"""Stands in for the key-value store of Ray's head node."""

from typing import Any

import upwell
from upwell._as_ray import absent
from upwell._as_ray.key_value import ask

_Text = str | bytes

__getattr__ = absent.names_of(__name__)


def _internal_kv_initialized() -> bool:
    return upwell.is_initialized()


def _internal_kv_get(key: _Text, *, namespace: _Text | None = None) -> Any:
    return ask("get", _encoded(namespace), _encoded(key))


def _internal_kv_exists(key: _Text, *, namespace: _Text | None = None) -> bool:
    return _internal_kv_get(key, namespace=namespace) is not None


def _internal_kv_put(key: _Text, value: _Text, overwrite: bool = True, *, namespace: _Text | None = None) -> Any:
    return ask("put", _encoded(namespace), _encoded(key), _encoded(value), overwrite)


def _internal_kv_del(key: _Text, *, del_by_prefix: bool = False, namespace: _Text | None = None) -> Any:
    return ask("delete", _encoded(namespace), _encoded(key), del_by_prefix)


def _internal_kv_list(prefix: _Text, *, namespace: _Text | None = None) -> Any:
    return ask("keys", _encoded(namespace), _encoded(prefix))


def _encoded(text: _Text | None) -> bytes:
    return text.encode() if isinstance(text, str) else text or b""
