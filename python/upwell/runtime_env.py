"""The `runtime_env` option as a class. A plain dict does as well."""

from __future__ import annotations

import json
import os
from typing import Any

from upwell._core import environments


class RuntimeEnvConfig(dict[str, Any]):
    """Only `setup_timeout_seconds` has any effect."""

    def __init__(self, setup_timeout_seconds: int = environments.SETUP_TIMEOUT_S, **ignored: Any) -> None:
        super().__init__(ignored, setup_timeout_seconds=setup_timeout_seconds)


class RuntimeEnv(dict[str, Any]):
    """Takes the keys in docs/environments.md. Any other of Ray's raises an error."""

    def __init__(self, **fields: Any) -> None:
        super().__init__({key: value for key, value in fields.items() if value is not None})
        environments.check("runtime_env", self)

    def env_vars(self) -> dict[str, str]:
        return dict(self.get("env_vars", {}))

    def has_working_dir(self) -> bool:
        return "working_dir" in self

    def working_dir(self) -> str:
        return str(self.get("working_dir", ""))

    def working_dir_uri(self) -> str | None:
        return self.working_dir() or None

    def py_modules(self) -> list[str]:
        return list(self.get("py_modules", []))

    py_modules_uris = py_modules

    def has_pip(self) -> bool:
        return bool(self.get("pip"))

    def has_uv(self) -> bool:
        return bool(self.get("uv"))

    def pip_config(self) -> dict[str, Any]:
        return self._config_of("pip")

    def uv_config(self) -> dict[str, Any]:
        return self._config_of("uv")

    def _config_of(self, installer: str) -> dict[str, Any]:
        from upwell._installer import requirements

        given = self.get(installer)
        return requirements.parse(installer, given).unfolded(os.getcwd()).describe() if given else {}

    def py_executable(self) -> str | None:
        return self.get("py_executable")

    def set(self, name: str, value: Any) -> None:
        self[name] = value

    def to_dict(self) -> dict[str, Any]:
        return dict(self)

    def serialize(self) -> str:
        return json.dumps(self, sort_keys=True)

    @classmethod
    def deserialize(cls, serialized_runtime_env: str) -> RuntimeEnv:
        return cls(**json.loads(serialized_runtime_env))
