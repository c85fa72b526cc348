"""Stands in for the errors of Ray's state API."""


class RayStateApiException(Exception):
    """A listing would lack some of what was asked for."""
