"""The cluster's table of keys and values, in which Tune registers trainables and environments."""

from __future__ import annotations

from typing import Any

import upwell

_NAME, _NAMESPACE = "key-value store", "upwell"


@upwell.remote(num_cpus=0, scheduling_strategy="DEFAULT")
class KeyValueStore:
    """An actor like any other, so it outlives any node."""

    def __init__(self) -> None:
        self._namespaces: dict[bytes, dict[bytes, bytes]] = {}

    def get(self, namespace: bytes, key: bytes) -> bytes | None:
        return self._namespaces.get(namespace, {}).get(key)

    def put(self, namespace: bytes, key: bytes, value: bytes, overwrite: bool) -> bool:
        """Returns whether the key was there already."""
        table = self._namespaces.setdefault(namespace, {})
        existed = key in table
        if overwrite or not existed:
            table[key] = value
        return existed

    def keys(self, namespace: bytes, prefix: bytes) -> list[bytes]:
        return [key for key in self._namespaces.get(namespace, {}) if key.startswith(prefix)]

    def delete(self, namespace: bytes, key: bytes, by_prefix: bool) -> int:
        table = self._namespaces.get(namespace, {})
        return sum(table.pop(each, None) is not None for each in (self.keys(namespace, key) if by_prefix else [key]))


def ask(method: str, *args: Any) -> Any:
    store = KeyValueStore.options(name=_NAME, namespace=_NAMESPACE, lifetime="detached", get_if_exists=True).remote()
    return upwell.get(getattr(store, method).remote(*args))
