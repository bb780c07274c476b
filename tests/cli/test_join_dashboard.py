"""The page of `join --dashboard`, in a browser, as its peer trains, rests and stops."""

import re

import pytest
from playwright.sync_api import expect


def open_page(page, peer):
    peer.until(lambda: "The dashboard is at" in peer.output)
    page.goto(re.search(r"The dashboard is at (\S+)", peer.output)[1])


def test_a_break_and_a_stop_mark_the_figures_as_old(collective, page):
    collective.found(steps=10**9)
    peer = collective.join("organizer", "--dashboard", collective.address(), "--team", "<Owls>")
    open_page(page, peer)
    expect(page.locator("#condition")).to_have_text("training")
    expect(page.locator("#own")).to_contain_text("of its work is used")
    expect(page.locator("#own")).to_contain_text("% training")
    expect(page.locator("#teams")).to_contain_text("Team <Owls> of 1")
    collective.succeed("pause", "--home", peer.home)
    expect(page.locator("#notice code")).to_contain_text("swarmgrad resume")
    expect(page.locator("main")).to_have_class("old")
    peer.process.terminate()
    peer.wait()
    expect(page.locator("#notice")).to_contain_text("does not answer")
    expect(page.locator("#condition")).to_have_text("no contact")
    expect(page.locator("#own")).to_contain_text("of its work was used")


def test_a_run_that_has_ended_stays_finished_and_counts_every_local_step(collective, page):
    pytest.importorskip("torch")
    task = {"name": "text", "width": 16, "layers": 1, "context": 16, "batch": 4, "local_steps": 8}
    collective.found(steps=5, task=task)
    peer = collective.join("organizer", "--dashboard", collective.address(), "--stay")
    open_page(page, peer)
    expect(page.locator("#condition")).to_have_text("finished")
    peer.finishes().leave()
    page.wait_for_event("requestfailed")
    page.wait_for_event("requestfailed")
    expect(page.locator("#condition")).to_have_text("finished")
    expect(page.locator("#notice")).to_have_text("The run has ended. These figures are from its last steps.")
    expect(page.locator("#leaders .number")).to_have_text(f"{5 * 8 * 4 * 16:,}")
