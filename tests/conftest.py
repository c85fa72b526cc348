"""The clusters that tests run on, and the order of the tests."""

import collections
import os
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest

import upwell
from admission import await_spare_cores
from support import CLUSTER_NODES, CPUS, LocalCluster
from upwell._driver.connection import forget_cluster

USUAL_TEST_S = 2


def pytest_configure():
    """A shell has a command in the background ignore Ctrl-C, and every program under test would inherit that."""
    signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    """A file's tests share clusters, so they stay in one process. The longest files and programs begin first."""
    if not hasattr(config, "workerinput"):
        return
    groups, seconds = {}, collections.Counter()
    for item in items:
        if program := item.get_closest_marker("program"):
            groups[item] = item.nodeid
            seconds[item.nodeid] = program.kwargs["seconds"]
        else:
            groups[item] = item.module.__name__
            seconds[groups[item]] += USUAL_TEST_S
            item.add_marker(pytest.mark.xdist_group(groups[item]))
    items.sort(key=lambda item: (-seconds[groups[item]], groups[item]))


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_protocol(item):
    """It waits before the test's own time begins."""
    if worker := getattr(item.config, "workerinput", None):
        await_spare_cores(int(worker["workerid"].removeprefix("gw")), worker["workercount"])
    return (yield)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item, call):
    """A failure that is rare must be understood from its one run, so its report says what the cluster was doing."""
    report = yield
    clusters = [it for it in item.funcargs.values() if isinstance(it, LocalCluster)]
    if report.failed and call.when == "call" and clusters:
        item.config.hook.pytest_timeout_cancel_timer(item=item)  # Here it would end the whole run.
        for words in ["list", "actors"], ["list", "tasks", "--limit", 20], ["stack"]:
            done = subprocess.run(["timeout", "5", *clusters[0].command_line(*words)], capture_output=True, text=True)
            report.sections.append((f"upwell {words[0]}", done.stdout))
    return report


@pytest.fixture(scope="session", autouse=True)
def _no_ambient_cluster(tmp_path_factory):
    os.environ.pop("UPWELL_ADDRESS", None)
    os.environ["UPWELL_HOME"] = str(tmp_path_factory.mktemp("home"))


@pytest.fixture(scope="module", autouse=True)
def _no_connection_outlives_its_file():
    """First use connects by itself, and any file may follow in the same process."""
    yield
    upwell.shutdown()
    forget_cluster()


@pytest.fixture(autouse=True)
def _first_use_is_a_new_programs():
    """It would otherwise return to the cluster that an earlier test has named."""
    forget_cluster()


@pytest.fixture(scope="session")
def shared_cluster():
    """For tests that leave every node alive."""
    with tempfile.TemporaryDirectory(prefix="upwell-test-") as directory:
        cluster = LocalCluster(directory)
        try:
            cluster.up(CLUSTER_NODES, CPUS // 2)
            yield cluster
        finally:
            cluster.down()


@pytest.fixture
def own_cluster(tmp_path):
    """For tests that take nodes away. They start it themselves."""
    cluster = LocalCluster(str(tmp_path / "cluster"))
    yield cluster
    upwell.shutdown()
    cluster.down()


@pytest.fixture(scope="module", params=["embedded", "cluster"])
def engine(request):
    """Runs a whole module twice, connected to each kind of cluster."""
    if request.param == "embedded":
        connection = upwell.init(num_cpus=CPUS)
    else:
        connection = upwell.init(request.getfixturevalue("shared_cluster").address)
    with connection:
        yield


@pytest.fixture
def on_cluster(shared_cluster):
    with upwell.init(shared_cluster.address):
        yield shared_cluster


@pytest.fixture
def home(tmp_path, monkeypatch):
    """Where the command keeps keys, in place of the user's own folder."""
    monkeypatch.setenv("UPWELL_HOME", str(tmp_path / "home"))
    return tmp_path / "home"


@pytest.fixture
def stderr(capfd):
    """All that the test has printed there so far. `readouterr()` would lose what another thread prints as it reads."""
    return lambda: Path("/proc/self/fd/2").read_bytes().decode(errors="replace")


@pytest.fixture
def disconnected():
    """For tests that call init() themselves."""
    yield
    upwell.shutdown()
