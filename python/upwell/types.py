"""Where Ray's users find the type of a ref."""

from upwell._native import ObjectRef

__all__ = ["ObjectRef"]
