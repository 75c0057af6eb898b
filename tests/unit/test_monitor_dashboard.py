"""The dashboard's server, and its page in Chromium."""

import shutil
from urllib.parse import urlsplit

import pytest
import urllib3

from kinetic import api
from kinetic.errors import ConfigError
from kinetic.monitor.log import LOG_NAME, append_entries, create_entry
from kinetic.monitor.observer import Observer
from kinetic.runtime.run import Run
from tests.monitor_support import SyntheticRun

MARKUP = '<img src="x" id="injected"><b>text</b>'
CHROMIUM_ARGUMENTS = ["--disable-background-networking", "--disable-component-update", "--disable-quic"]


@pytest.fixture
def run(tmp_path):
    # The timeout is long, because nothing sends heartbeats.
    with SyntheticRun(tmp_path / "run", failure_timeout_seconds=3600) as synthetic_run:
        yield synthetic_run


@pytest.fixture
def url(run):
    with api.serve_dashboard(run.directory, allowed_hosts=["Monitor.Example"]) as served_url:
        yield served_url


@pytest.fixture
def page():
    sync_api = pytest.importorskip("playwright.sync_api")
    executable = shutil.which("chromium") or shutil.which("chromium-browser")
    if not executable:
        pytest.skip("chromium is not on PATH (Debian: apt-get install chromium)")
    with sync_api.sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=executable, args=CHROMIUM_ARGUMENTS)
        yield browser.new_page()
        browser.close()


def test_server_listens_on_loopback_and_serves_only_its_routes(url):
    assert urlsplit(url).hostname == "127.0.0.1"
    assert "default-src 'self'" in urllib3.request("GET", url).headers["Content-Security-Policy"]
    assert b"kinetic_saved_microbatches 2000.0" in urllib3.request("GET", url + "metrics").data
    assert urllib3.request("GET", url + "snapshot.json").json()["status"]["state"] == "running"
    assert urllib3.request("GET", url + "lock").status == 404
    assert urllib3.request("POST", url).status == 501


def test_host_header_is_checked(url):
    allowed = ["localhost:9000", "[::1]:80", "127.0.0.1", "monitor.example:8470"]
    refused = ["other.example", "localhost.other.example", "127.0.0.1.other.example", "[", ""]
    codes = {host: urllib3.request("GET", url + "metrics", headers={"Host": host}).status for host in allowed + refused}
    assert codes == dict.fromkeys(allowed, 200) | dict.fromkeys(refused, 403)


def test_port_in_use_and_missing_log_directory_are_refused(run, url, tmp_path):
    with pytest.raises(ConfigError, match="cannot listen"), api.serve_dashboard(run.directory, port=urlsplit(url).port):
        pass
    with (
        pytest.raises(ConfigError, match="absent"),
        api.serve_dashboard(run.directory, log_directory=tmp_path / "absent"),
    ):
        pass


def test_page_follows_the_run_and_shows_markup_as_text(run, url, page):
    errors, requests = [], []
    page.on("pageerror", errors.append)
    page.on("console", lambda message: errors.append(message.text))
    page.on("request", lambda request: requests.append(request.url))
    page.goto(url)
    page.wait_for_selector("#state[data-state=running]")
    assert page.locator("#heat-map button").count() == 4

    run.change_head(0, step=190)
    run.change_head(2, pause_reason=MARKUP)
    with Run(run.directory) as client:
        status = Observer(client).read_status()
    append_entries(run.directory / LOG_NAME, [create_entry(status, "held_out", metrics={"loss": 1.25}, message=MARKUP)])
    page.wait_for_selector("#loss circle.held-out")
    assert "Stage 0 paused: staleness is 100 steps" in page.inner_text("#reasons")
    assert MARKUP in page.inner_text("#reasons") and MARKUP in page.inner_text("#events")
    assert page.locator("#injected, b").count() == 0
    assert "1.250" in page.inner_text("#figures")
    assert page.inner_text("#stage-title").startswith("Stage 2")

    page.click("#heat-map button[data-stage='3']")
    assert page.inner_text("#stage-title").startswith("Stage 3") and "301" in page.inner_text("#replicas")

    (run.directory / "store").rename(run.directory / "moved")
    page.wait_for_selector("#error:has-text('out of date')")
    assert urllib3.request("GET", url + "metrics").data.endswith(b"kinetic_store_up 0.0\n")
    assert errors == []
    assert all(request.startswith(url) for request in requests)
