import os
import re
import shutil
import sys
from functools import cache
from pathlib import Path
from urllib.parse import urlsplit

# Before NumPy and PyTorch load. A pool with a thread for each core spins on small arrays, for up to 20 times
# the processor time, and starves the other tests' swarms. A test of several threads asks for them itself.
os.environ.update(dict.fromkeys(("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS"), "1"))
# Mirrors of the hub may ask for years, but httpcore2 cannot connect with a time-out of over 2**31 ms.
if int(os.environ.get("HF_HUB_ETAG_TIMEOUT", 0)) > 2_000_000:
    os.environ["HF_HUB_ETAG_TIMEOUT"] = "2000000"

import pytest
from hypothesis import HealthCheck, settings

from swarmgrad.crypto.hashing import derive

MISSING_TOOL = re.compile("could not import|spin is not|chromium|nftables|byzfl|older interpreters")
"""The reasons for a skip that name something which `.ci/run` installs."""
REAL_FIXTURES = {"collective", "shared_collective"}
REAL_MODULE = re.compile(r'"-m", "swarmgrad|"local"|import asyncio|from [\w.]*(loopback|houses|checker)\b')
"""A test module with one of these starts peers, or opens links that go by the real clock."""
SECONDS = Path(__file__).with_name("slow.txt")

settings.register_profile(
    "untimed",
    deadline=None,
    suppress_health_check=[HealthCheck.too_slow],
    derandomize=os.environ.get("CI") == "true",
)
settings.load_profile("untimed")


def pytest_addoption(parser):
    purpose = "other leaders, seats and juries in each simulation, to find tests that pass by luck"
    parser.addoption("--draw", type=int, default=0, help=purpose)
    parser.addoption("--longest-first", action="store_true", help="order the tests by tests/slow.txt")


def pytest_configure(config):
    if draw := config.getoption("draw"):
        from swarmgrad.lab.simulator import simulation

        simulation.seeded_id = lambda seed: derive("another run", seed, draw)


@cache
def _is_real(module):
    return bool(REAL_MODULE.search(module.read_text()))


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    """Marks the tests for the stages of `scripts/test`, before `-m` selects any."""
    seconds = {name: int(time) for time, name in re.findall(r"^(\d+) (.*)", SECONDS.read_text(), re.M)}
    for item in items:
        if REAL_FIXTURES.intersection(item.fixturenames) or _is_real(item.path):
            item.add_marker("real")
        if item.name in seconds:
            item.add_marker("slow")
    if config.getoption("longest_first"):
        items.sort(key=lambda item: -seconds.get(item.name, 0))


def _forget_modules_in(folder):
    for name, module in list(sys.modules.items()):
        # A lazy module would import more if it were asked for an attribute.
        if str(getattr(module, "__dict__", {}).get("__file__")).startswith(f"{folder}{os.sep}"):
            del sys.modules[name]


@pytest.hookimpl(wrapper=True)
def pytest_runtest_teardown(item):
    """No later test of this process may get this one's modules, or its path and what is cached under that."""
    folder = item.funcargs.get("tmp_path")
    yield
    if folder:
        _forget_modules_in(folder)
        folder.mkdir(exist_ok=True)


def _fail_if_ci_lacks_a_tool(report):
    if os.environ.get("CI") == "true" and report.skipped and not hasattr(report, "wasxfail"):
        *_, reason = report.longrepr
        if MISSING_TOOL.search(reason):
            report.outcome, report.longrepr = "failed", f"CI must have this test's tools. {reason}"
    return report


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport():
    return _fail_if_ci_lacks_a_tool((yield))


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_make_collect_report():
    return _fail_if_ci_lacks_a_tool((yield))


def pytest_runtest_logreport(report):
    """A long run names each failure as it comes."""
    if report.failed and hasattr(report, "node"):
        print(f"\nFailed: {report.nodeid}", flush=True)


@pytest.fixture
def any_rounds(monkeypatch):
    """`init` founds rounds of any task, as it did for the stored runs that still go on with them."""
    monkeypatch.setattr("swarmgrad.node.setup.runfile.require_measured_rounds", lambda *_: None)


@pytest.fixture(scope="module")
def browser():
    from playwright.sync_api import expect, sync_playwright

    expect.set_options(timeout=60_000)
    program = shutil.which("chromium") or shutil.which("chromium-browser")
    if program is None:
        pytest.skip("chromium is not on PATH")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=program, args=["--disable-quic"])


@pytest.fixture
def page(browser):
    page, trouble = browser.new_page(), []
    page.on("console", lambda message: "Failed to load" in message.text or trouble.append(message.text))
    page.on("pageerror", lambda error: trouble.append(error))
    page.on("dialog", lambda dialog: trouble.append(dialog))
    page.on(
        "request", lambda request: urlsplit(request.url).hostname == "127.0.0.1" or trouble.append(request)
    )
    yield page
    page.close()
    assert trouble == []
