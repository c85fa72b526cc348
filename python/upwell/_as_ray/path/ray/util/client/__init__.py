"""Stands in for Ray Client, which is never connected."""

from upwell._as_ray import absent

__getattr__ = absent.names_of(__name__)


class Client(absent.Partial):
    def is_connected(self) -> bool:
        return False


ray = Client()
