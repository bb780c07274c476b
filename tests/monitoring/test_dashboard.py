import gzip
import http.client
import json
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from urllib.parse import urlsplit
from urllib.request import Request, urlopen

import psutil
import pytest
from playwright.sync_api import expect
from prometheus_client.parser import text_string_to_metric_families

from swarmgrad.cli import dashboard
from swarmgrad.errors import UserError
from swarmgrad.node.home import Home
from swarmgrad.node.storage.store import Store
from swarmgrad.terminal import inert


def fetch(url, path="/", method="GET", **headers):
    connection = http.client.HTTPConnection(urlsplit(url).netloc)
    connection.request(method, path, headers=headers)
    reply = connection.getresponse()
    return reply.status, reply.read().decode(), reply.headers


def test_only_known_pages_can_be_read(serve, home):
    url = serve(home)
    status, _, headers = fetch(url)
    assert status == 200 and "default-src 'none'" in headers["Content-Security-Policy"]
    for path in ("/run.bin", "/../dashboard.py", "/page/app.js", "/%2e%2e/key"):
        assert fetch(url, path)[0] == 404
    for method in ("POST", "PUT", "DELETE", "OPTIONS"):
        assert fetch(url, "/overview.json", method)[0] == 501


def test_a_foreign_name_for_loopback_is_refused(serve, home):
    url = serve(home)
    for host in ("rebound.example", "127.0.0.1.example:80", "localhost.example", "[", ""):
        assert fetch(url, "/overview.json", Host=host)[0] == 403
    for host in ("localhost", "LOCALHOST:9", "127.0.0.1:9", "[::1]:9"):
        assert fetch(url, "/overview.json", Host=host)[0] == 200


def test_metrics_parse_and_a_name_forges_none(serve, recording, home):
    families = text_string_to_metric_families(fetch(serve(home), "/metrics")[1])
    samples = [sample for family in families for sample in family.samples]
    assert all(sample.name.startswith("swarmgrad_") for sample in samples)
    assert samples[0].labels["name"] == inert(recording.name) and "\x1b" in recording.name
    values = {(sample.name, *sample.labels.values()): sample.value for sample in samples}
    assert values["swarmgrad_step",] == recording.state.training.step
    assert values["swarmgrad_loss",] == 100 / recording.state.training.step
    assert (values["swarmgrad_peers", "banned"], values["swarmgrad_peers", "away"]) == (3, 0)
    assert (values["swarmgrad_running",], values["swarmgrad_condition", "stopped"]) == (0, 1)


def test_a_lost_disk_is_survived(serve, recording, home):
    url = serve(home)
    assert fetch(url, "/metrics")[0] == 200
    (home.path / "ledger.sqlite").unlink()
    status, text, _ = fetch(url, "/metrics")
    assert status == 503 and str(home.path) not in text
    recording.write(home, 2)
    assert json.loads(fetch(url, "/overview.json")[1])["height"] == 2


def test_a_port_in_use_is_explained(home):
    with socket.create_server(("127.0.0.1", 0)) as taken, pytest.raises(UserError, match="another address"):
        dashboard.serve_in_background(home, *taken.getsockname())


def test_the_background_server_ends_with_a_killed_parent(recording, home):
    program = """if True:
        import pathlib, sys
        from swarmgrad.cli.dashboard import Home, serve_in_background
        print(serve_in_background(Home(pathlib.Path(sys.argv[1])), "127.0.0.1", 0), flush=True)
        input()
    """
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with subprocess.Popen([sys.executable, "-c", program, home.path], text=True, **pipes) as parent:
        url = parent.stdout.readline().strip()
        assert json.loads(fetch(url, "/overview.json")[1])["step"] == recording.state.training.step
        assert len(psutil.Process(parent.pid).children()) == 1
        parent.kill()
        # The server shares this pipe, so it ends only when both have.
        assert parent.stderr.read() == ""


def test_the_page_shows_strangers_text_as_text(page, serve, recording, home):
    page.goto(serve(home))
    expect(page.locator("#peers tr")).to_have_count(20)
    assert page.locator("#name").text_content() == recording.name
    assert page.locator("#peers .address").nth(1).text_content() == recording.address
    expect(page.locator("main > :first-child")).to_contain_text("of its work was used")
    expect(page.locator("#leaders tr").first).to_contain_text("Peer ")
    assert (page.locator("img").count(), page.locator("script").count()) == (1, 1)
    for width in (1280, 390):
        page.set_viewport_size({"width": width, "height": 800})
        page.locator("#loss svg").hover()
        assert page.evaluate("document.documentElement.scrollWidth") <= width
        assert page.locator(".scroll").first.evaluate("box => box.scrollWidth <= box.clientWidth")


def test_the_page_follows_the_run_and_shows_evidence(page, serve, recording, tmp_path):
    home = recording.write(Home(tmp_path / "home"), 3)
    page.goto(serve(home))
    expect(page.locator("#bans")).to_have_text("Nobody has been banned.")

    recording.write(home)
    expect(page.locator("#figures b").first).to_have_text(str(recording.state.training.step))
    expect(page.locator("#loss line.flag")).to_have_count(3)
    assert page.locator("#timing rect.compute").count() > 10 and page.locator("#counted .line").count() == 1
    ban = page.locator("#bans article", has_text="Peer 17: it signed a wrong result")
    page.locator("#loss").hover()
    expect(page.locator("#loss .caption")).to_contain_text("step ")

    with home.events_file.open("a") as file:
        file.write('{"event":"failed","reason":"<b>no memory</b>","time":1}\n')
    expect(page.locator("#notice")).to_have_text("Failed: <b>no memory</b>")
    expect(ban.get_by_text("Right is")).to_be_visible()

    page.route("**/overview.json", lambda route: route.abort())
    expect(page.locator("#notice")).to_contain_text("does not answer")


def test_the_page_draws_a_run_without_steps_in_both_schemes(page, serve, home):
    with closing(Store(home.path)) as store:
        store.truncate(1)
    home.events_file.unlink()
    page.goto(serve(home))
    expect(page.locator(".chart .empty")).to_have_count(3)
    colours = set()
    for scheme in ("light", "dark"):
        page.emulate_media(color_scheme=scheme)
        colours.add(page.evaluate("getComputedStyle(document.body).color"))
    assert len(colours) == 2


def test_a_public_dashboard_holds_no_address_or_path(serve, recording, home):
    secret = "/home/somebody/private"
    with home.events_file.open("a") as file:
        for event in "disk", "failed":
            file.write(json.dumps({"event": event, "reason": secret, "peer": 1, "time": 1}) + "\n")
    private, public = serve(home), serve(home, public=True)
    addresses = [json.dumps(member.address)[1:9] for member in recording.state.roll.members]
    for word in secret, str(home.path), *filter(lambda address: len(address) == 8, addresses):
        assert word in fetch(private, "/overview.json")[1]
        for path in "/overview.json", "/metrics":
            status, text, _ = fetch(public, path, Host="proxied.example")
            assert status == 200 and word not in text


def test_a_hundred_pollers_share_one_reading_of_the_folder(serve, home, monkeypatch):
    request = Request(f"{serve(home, public=True)}overview.json", headers={"Accept-Encoding": "gzip"})
    looks, look = [], dashboard.Watcher.look
    monkeypatch.setattr(dashboard, "FRESH_SECONDS", 1e9)
    monkeypatch.setattr(dashboard.Watcher, "look", lambda self: looks.append(1) or look(self))
    with ThreadPoolExecutor(100) as pool:
        (body,) = set(pool.map(lambda _: urlopen(request).read(), range(100)))
    assert json.loads(gzip.decompress(body))["public"] and len(looks) == 1


def test_the_first_screen_tells_a_stranger_how_the_run_goes(page, serve, home):
    page.set_viewport_size({"width": 1280, "height": 720})
    page.goto(serve(home, public=True))
    expect(page.locator("#about")).to_contain_text("Volunteers train a synthetic model, with")
    for name in "Held-out loss", "Batches a second", "Awake", "Crews":
        expect(page.locator("#figures dt", has_text=name)).to_be_in_viewport()
    expect(page.locator("#leaders tr").last).to_be_in_viewport()
    expect(page.locator("#own")).to_be_hidden()
    expect(page.locator("#bans article").first).to_contain_text("It signed")


def test_members_without_a_vote_count_as_awake(page, serve, home):
    def crowd(route):
        seen = route.fetch().json()
        standings = "voting", "voting", "joining", "joining", "joining", "away", "gone", "banned"
        peers = [seen["peers"][0] | {"peer": peer, "standing": each} for peer, each in enumerate(standings)]
        route.fulfill(json=seen | {"peers": peers, "missing": [1, 5], "roll": 3})

    page.route("**/overview.json", crowd)
    page.goto(serve(home, public=True))
    expect(page.locator("#figures")).to_contain_text("Awake4of 6 members; 1 banned")
    page.unroute_all(behavior="ignoreErrors")


def test_the_page_shows_amendments_as_text(page, serve, home):
    def amend(route):
        notice = {"number": 1, "changes": ["<b>new</b> data"], "after_step": 3, "in_effect": True}
        pending = notice | {"number": 2, "after_step": None, "in_effect": False}
        route.fulfill(json=route.fetch().json() | {"amendments": [notice, pending]})

    page.goto(serve(home, public=True))
    expect(page.locator("#figures")).to_be_visible()
    expect(page.locator("#amended")).to_be_hidden()
    page.route("**/overview.json", amend)
    page.reload()
    expect(page.locator("#amendments li")).to_contain_text(["takes effect soon", "after step 3"])
    expect(page.locator("#amendments li").last).to_contain_text("<b>new</b> data")
    expect(page.locator("#amended")).to_be_visible()
    page.unroute_all(behavior="ignoreErrors")


def test_long_names_fit_a_phone_and_the_banned_lead_no_board(page, serve, home):
    def rename(route):
        seen = route.fetch().json()
        for row in seen["peers"]:
            row |= {
                "name": "W" * 32,
                "batches": row["batches"] * (1e6 if row["standing"] == "banned" else 1e3),
            }
        route.fulfill(json=seen | {"reason": "run `swarmgrad resume`"})

    page.route("**/overview.json", rename)
    page.set_viewport_size({"width": 390, "height": 800})
    page.goto(serve(home))
    expect(page.locator("#peers tr").first).to_contain_text("W" * 32)
    assert page.evaluate("document.documentElement.scrollWidth") <= 390
    assert not any(f"Peer {liar} " in page.locator("#leaders").text_content() for liar in (17, 18, 19))
    expect(page.locator("#notice code")).to_have_text("swarmgrad resume")
    expect(page.locator(".check").first).to_have_text(f"swarmgrad verify {home.path}")
    page.locator("#loss").press("ArrowLeft")
    expect(page.locator("#loss .caption")).to_contain_text("step ")
    page.unroute_all(behavior="ignoreErrors")
