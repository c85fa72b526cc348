"""IDs as objects, for the parts of Ray's API that do not give them as strings."""

from __future__ import annotations

import os
from typing import TypeVar

_Id = TypeVar("_Id", bound="BaseID")


class BaseID:
    _SIZE_BYTES = 24

    def __init__(self, id: bytes) -> None:
        if not isinstance(id, bytes):
            raise TypeError(f"An ID is made from bytes, not from {type(id)}.")
        self._bytes = id

    @classmethod
    def size(cls) -> int:
        return cls._SIZE_BYTES

    @classmethod
    def nil(cls: type[_Id]) -> _Id:
        return cls(b"\xff" * cls._SIZE_BYTES)

    @classmethod
    def from_random(cls: type[_Id]) -> _Id:
        return cls(os.urandom(cls._SIZE_BYTES))

    @classmethod
    def from_hex(cls: type[_Id], hex_id: str) -> _Id:
        return cls(bytes.fromhex(hex_id))

    def binary(self) -> bytes:
        return self._bytes

    def hex(self) -> str:
        return self._bytes.hex()

    def is_nil(self) -> bool:
        return self == self.nil()

    def __eq__(self, other: object) -> bool:
        return isinstance(other, BaseID) and (type(other), other._bytes) == (type(self), self._bytes)

    def __hash__(self) -> int:
        return hash(self._bytes)

    def __repr__(self) -> str:
        return f"{type(self).__name__}({self.hex()})"


class NodeID(BaseID):
    _SIZE_BYTES = 4


class JobID(BaseID):
    _SIZE_BYTES = 16


class TaskID(BaseID):
    pass


class ActorID(BaseID):
    pass


class PlacementGroupID(BaseID):
    pass


class WorkerID(BaseID):
    _SIZE_BYTES = 16
