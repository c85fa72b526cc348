"""What is served over HTTP, read by a real browser and a real Prometheus. Both come from the system's packages."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import urllib.error
import urllib.parse
import urllib.request

import pytest
from selenium import webdriver

import upwell
from support import UPWELL, Counter, echo, kill_node_of, until


@contextlib.contextmanager
def running(*command, **options):
    with subprocess.Popen(list(map(str, command)), text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def fetch(url, token=""):
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, ""
    except OSError:
        return None, ""


@contextlib.contextmanager
def dashboard(*target):
    command = [*UPWELL, "dashboard", *target, "--no-open", "--listen", "127.0.0.1:0"]
    with running(*command, stdout=subprocess.PIPE) as server:
        yield server.stdout.readline().split()[-1]


@contextlib.contextmanager
def lone_node(folder, copies):
    """Yields its process, where it serves HTTP, and its cluster's address."""
    flags = ["--dir", folder / "node", "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0", "--copies", copies]
    with running(*UPWELL, "node", "--cpus", 2, *flags, stdout=subprocess.PIPE) as node:
        _, site, address = (node.stdout.readline().split()[-1] for _ in range(3))
        yield node, site, address


@pytest.fixture
def browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    offline = "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"
    for flag in "--headless", "--no-sandbox", "--disable-dev-shm-usage", "--no-proxy-server", offline:
        options.add_argument(flag)
    options.add_argument("--window-size=1400,1100")
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    with webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver"))) as chrome:
        yield chrome


def text_of(browser, selector):
    return browser.execute_script("return document.querySelector(arguments[0]).textContent", selector)


def test_a_browser_shows_a_node_die_and_the_cluster_recover(own_cluster, browser):
    own_cluster.up(4, 1)
    upwell.init(own_cluster.address)
    counter = Counter.remote()
    stuck = echo.options(resources={"licence": 1}).remote(1)

    @upwell.remote
    def fail():
        raise ValueError("<img src=x> is not markup")

    upwell.wait([fail.remote()])

    def is_shown(selector, pattern):
        upwell.get(counter.add.remote())
        return re.search(pattern, text_of(browser, selector))

    with dashboard("--dir", own_cluster.directory) as link:
        browser.get(link)
        until(lambda: is_shown("#health", "4 of 4 nodes up") and is_shown("#calls output", "[1-9]"))
        until(lambda: is_shown("#functions", "add") and is_shown("#overhead output", "ms"))
        assert "<img src=x> is not markup" in text_of(browser, "#errors pre")
        assert "token" not in browser.current_url

        kill_node_of(own_cluster, counter)
        until(lambda: is_shown("#health", "3 of 4 nodes up") and is_shown("#events", "Counter was restored"))
        until(lambda: is_shown("#events", "all its copies again") and is_shown("#copies", "every shard has its copies"))
        assert len(re.findall(r"Node \w+ died", text_of(browser, "#events"))) == 1
        assert len(browser.find_elements("css selector", "#nodes .down")) == 1
        until(lambda: text_of(browser, "#actors tr:last-child td:last-child") == "1")

        browser.find_element("css selector", "#ask input").send_keys(stuck.hex() + "\n")
        until(lambda: "which no node has" in text_of(browser, "#explanation"))
        assert browser.get_log("browser") == []


def test_a_node_serves_its_probes_to_all_and_its_dashboard_only_for_the_token(tmp_path, home):
    with lone_node(tmp_path, 1) as (node, site, address), dashboard("--address", address) as link:
        until(lambda: fetch(f"{site}/readyz")[0] == 200)
        token = link.partition("#token=")[2]
        for path in "snapshot", "explain/" + "0" * 48:
            assert [fetch(f"{site}/api/{path}", offered)[0] for offered in ("", token[:-1], token)] == [401, 401, 200]
        assert fetch(f"{site}/healthz")[0] == 200
        os.kill(node.pid, signal.SIGKILL)
        until(lambda: fetch(link.replace("#token=" + token, "api/snapshot"), token)[0] == 503)


def test_a_node_that_cannot_save_is_healthy_but_not_ready(tmp_path, home):
    with lone_node(tmp_path, 3) as (_, site, _):
        until(lambda: fetch(f"{site}/healthz")[0] == 200)
        assert fetch(f"{site}/readyz")[0] == 503


def test_prometheus_scrapes_a_node(tmp_path, home):
    with socket.socket() as spare:
        spare.bind(("127.0.0.1", 0))
        prometheus = f"127.0.0.1:{spare.getsockname()[1]}"

    def value_of(expression):
        status, body = fetch(f"http://{prometheus}/api/v1/query?query={urllib.parse.quote(expression)}")
        return status == 200 and [float(series["value"][1]) for series in json.loads(body)["data"]["result"]]

    with lone_node(tmp_path, 1) as (_, site, address), upwell.init(address):
        job = {"job_name": "upwell", "scrape_interval": "200ms", "static_configs": [{"targets": [site[7:]]}]}
        (tmp_path / "prometheus.yml").write_text(json.dumps({"scrape_configs": [job]}))
        flags = ["--config.file", "prometheus.yml", "--storage.tsdb.path", "data", "--web.listen-address", prometheus]
        with running("prometheus", *flags, cwd=tmp_path):
            for number in range(25):
                upwell.get(echo.remote(number))
            until(lambda: value_of('upwell_finished_total{kind="task"}') == [25])
            assert value_of("histogram_quantile(0.99, upwell_overhead_seconds_bucket)")[0] > 0
        page = fetch(f"{site}/metrics")[1]
    assert "echo" not in page
    subprocess.run(["promtool", "check", "metrics"], input=page, text=True, check=True)


def test_children_that_never_reach_the_node_are_counted(tmp_path, home):
    child = echo.options(deterministic=True)

    @upwell.remote(deterministic=True)
    def parent():
        return [upwell.get(child.remote(number)) for number in range(200)]

    def kept_after_another_parent():
        upwell.get(parent.remote())
        return int(re.search(r'kind="kept_child"} (\d+)', fetch(f"{site}/metrics")[1])[1])

    with lone_node(tmp_path, 1) as (_, site, address), upwell.init(address):
        until(lambda: kept_after_another_parent() > 200)
