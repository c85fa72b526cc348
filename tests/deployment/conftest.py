"""These tests need root, and the namespaces that `run`, beside them, makes."""

import socket

import pytest

from chaos.testbed.network import SUBNET, Network
from chaos.testbed.sandbox import sh

HOSTS = 5


@pytest.fixture(scope="session")
def network():
    assert [name for _, name in socket.if_nameindex() if name.startswith(("eth", "en"))] == [], "use deployment/run"
    network = Network()
    for number in range(1, HOSTS + 1):
        sh(*network.add_host(f"host{number}").command("ip", "route", "add", "default", "via", f"{SUBNET}.254"))
    return network


@pytest.fixture(scope="session")
def hosts(network):
    return network.hosts


@pytest.fixture(autouse=True)
def _own_home(home):
    pass
