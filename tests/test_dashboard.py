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
from support import UPWELL, Counter, echo, kill_node_of, once_exists, until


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
        until(lambda: is_shown("#events", "all its copies again") and is_shown("#copies", "all data has its copies"))
        assert len(re.findall(r"Node \w+ died", text_of(browser, "#events"))) == 1
        assert len(browser.find_elements("css selector", "#nodes .down")) == 1
        until(lambda: text_of(browser, "#actors tr:last-child td:last-child") == "1")

        browser.find_element("css selector", "#ask input").send_keys(stuck.hex() + "\n")
        until(lambda: "which no node has" in text_of(browser, "#explanation"))
        assert browser.get_log("browser") == []


def rows_of(browser, table):
    script = (
        "return [...document.querySelector(arguments[0]).rows].map(row => [...row.cells].map(it => it.textContent))"
    )
    return {cells[0]: cells[1:] for cells in browser.execute_script(script, table)[1:]}


def test_a_browser_shows_each_jobs_progress_and_output_and_what_it_uses(own_cluster, browser, tmp_path):
    own_cluster.up(2, 1, "--gpus", 1)
    (tmp_path / "earlier.py").write_text("import upwell; upwell.get([upwell.remote(lambda: 1).remote()])")
    own_cluster.command("submit", "--wait", tmp_path / "earlier.py")
    upwell.init(own_cluster.address)

    @upwell.remote
    def score(number):
        if number < 3:
            raise ValueError(number)
        print(f"<b>scored</b> {number}")

    upwell.wait([score.remote(number) for number in range(10)], num_returns=10)
    holders = [once_exists.options(num_gpus=1).remote(tmp_path / "go") for _ in range(5)]

    def progress_of(function):
        return next((cells[1:5] for name, cells in rows_of(browser, "#progress").items() if function in name), None)

    with dashboard("--dir", own_cluster.directory) as link:
        browser.get(link)
        until(lambda: progress_of("once_exists") == ["0 of 5", "2", "3", ""])
        assert progress_of("score") == ["7 of 10", "", "", "3"]
        assert [cells[0] for cells in rows_of(browser, "#jobs").values()] == ["running", "ended"]
        resources = until(lambda: "2 of 2 reserved" in (text := text_of(browser, "#resources")) and text)
        assert re.search(r"Memory[\d.]+ .B of [\d.]+ GB.*Disk[\d.]+ .B free", resources)

        until(lambda: "<b>scored</b> 9" in text_of(browser, "#prints"))
        browser.find_element("css selector", "#filter").send_keys("</b> 4")
        until(lambda: text_of(browser, "#prints").count("scored") == 1)

        (tmp_path / "go").touch()
        upwell.get(holders)
        until(lambda: progress_of("once_exists") == ["5 of 5", "", "", ""])
        press = "new PointerEvent('pointerdown', {bubbles: true})"
        browser.execute_script(f"document.querySelector('#jobs .ended').dispatchEvent({press})")
        assert "earlier.py" in text_of(browser, "#shown-job") and progress_of("lambda") == ["1 of 1", "", "", ""]
        assert len(rows_of(browser, "#progress")) == 1
        assert browser.get_log("browser") == []

    listed = {job.get("name"): job["kind"] for job in json.loads(own_cluster.command("list", "jobs", "--json"))}
    assert listed["earlier.py"] == "past"


def test_workers_that_use_more_cores_than_their_node_offers_do_not_make_it_more_than_busy(own_cluster, tmp_path):
    own_cluster.up(1, 0.05)
    upwell.init(own_cluster.address)

    @upwell.remote(num_cpus=0)
    def spin(stop):
        with upwell.unrecorded():
            while not stop.exists():
                sum(range(100_000))

    def overloaded():
        snapshot = json.loads(own_cluster.command("top", "--json"))
        return snapshot["nodes"][0]["extra_cores"] and snapshot

    spinning = [spin.remote(tmp_path / "stop") for _ in range(2)]
    snapshot = until(overloaded)
    assert (snapshot["nodes"][0]["busy_cpus"], snapshot["points"][-1]["busy"]) == (0.05, 1)
    (tmp_path / "stop").touch()
    upwell.get(spinning)


def test_a_long_queue_is_counted_by_function(own_cluster):
    own_cluster.up(1, 1)
    upwell.init(own_cluster.address)
    stuck = [function.options(resources={"licence": 1}) for function in (echo, once_exists)]
    with upwell.batch():
        _queued = [function.remote(1) for _ in range(15_000) for function in stuck]
    [job] = json.loads(own_cluster.command("list", "jobs", "--json"))
    assert [row["waiting"] for row in job["functions"]] == pytest.approx([15_000, 15_000], rel=0.1)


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


def test_a_programs_metrics_reach_prometheus_and_the_dashboard(tmp_path, home, browser):
    from upwell.util.metrics import Counter, Gauge, Histogram

    @upwell.remote
    def measure(number):
        Counter("env_steps", "Steps", tag_keys=("task",)).inc(10, tags={"task": 'a"<b>'})
        Gauge("reward", "The latest").set(number)
        Histogram("wait_seconds", "Waits", boundaries=[1, 10]).observe(number)

    with lone_node(tmp_path, 1) as (_, site, address), upwell.init(address), dashboard("--address", address) as link:
        for number in range(3):
            upwell.get(measure.remote(number))
        for name, value in ("env_steps_total", 30), ("reward", 2), ("wait_seconds_sum", 3), ("wait_seconds_count", 3):
            until(lambda: re.search(rf"^ray_{name}{{.*}} {value}$", fetch(f"{site}/metrics")[1], re.MULTILINE))  # noqa: B023
        subprocess.run(["promtool", "check", "metrics"], input=fetch(f"{site}/metrics")[1], text=True, check=True)
        browser.get(link)
        until(lambda: re.search(r"env_steps.*<b>.*counter30", text_of(browser, "#metrics")))
        assert browser.get_log("browser") == []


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
