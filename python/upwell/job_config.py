"""Another way to give `init()` some of its arguments."""

from __future__ import annotations

from typing import Any


class JobConfig:
    def __init__(
        self,
        *,
        code_search_path: list[str] | None = None,
        runtime_env: dict[str, Any] | None = None,
        ray_namespace: str | None = None,
        metadata: dict[str, str] | None = None,
    ) -> None:
        if not isinstance(code_search_path, list | tuple | None):
            raise TypeError(f"The type of code_search_path must be list, but received type {type(code_search_path)}.")
        self.code_search_path = list(code_search_path or [])
        """Folders from which the driver and its workers import. They are not sent: each node must have them."""
        self.runtime_env = runtime_env or {}
        self.ray_namespace = ray_namespace
        self.metadata = metadata or {}

    def set_runtime_env(self, runtime_env: dict[str, Any] | None, validate: bool = False) -> None:
        self.runtime_env = runtime_env or {}

    def set_ray_namespace(self, ray_namespace: str) -> None:
        self.ray_namespace = ray_namespace

    def set_metadata(self, key: str, value: str) -> None:
        self.metadata[key] = value
