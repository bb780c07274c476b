// Polls overview.json and draws it.

import { barChart, lineChart } from "./charts.js";
import { compact, count, element, figure, percent, plural, size, span, withCode } from "./text.js";

const POLL_MILLISECONDS = 1000;
const PATIENCE_MILLISECONDS = 15000;
const LEADERS = 8;
const TEAMS = 3;
const ENDED = "The run has ended. These figures are from its last steps.";
const PHASES = {
  apply: "Saving the last block and applying its step",
  gradient: "Computing this peer's gradient",
  tiles: "Sending gradients, waiting for others, and clipping them",
  slices: "Checking others' gradients, and combining tiles into slices",
  audit: "Checking the step and saving it, until a quorum has",
  agreement: "The final vote",
};

const byId = (id) => document.getElementById(id);
const quiet = (...children) => element("span", "quiet", ...children);
const badge = (kind, text = kind) => element("span", `badge ${kind}`, text);
const digest = (hex) => element("code", "digest", hex);
const pairs = (rows) =>
  element("dl", "pairs", rows.flatMap(([name, ...value]) => [element("dt", "", name), element("dd", "", ...value)]));

// Redraws a part only if its data changed, so that selected text and opened details stay.
const drawn = new Map();
function fill(id, data, build) {
  const key = JSON.stringify(data);
  if (drawn.get(id) !== key) byId(id).replaceChildren(...build(data));
  drawn.set(id, key);
}

function meter(share) {
  const bar = element("span");
  bar.style.width = percent(Math.min(1, share));
  return element("span", "meter", bar);
}

function ownWork({ contribution: mine, time_shares: shares, running, watching }) {
  if (watching) return [element("h2", "", "This machine"), quiet("It only watches the run.")];
  const spent = Object.entries(shares ?? {}).map(([use, share]) => `${percent(share)} ${use}`);
  const time = shares ? [element("p", "", `Its time in the last 100 steps or fewer, with any pauses: ${spent.join(", ")}.`)] : [];
  if (!mine) return [element("h2", "", "This machine"), ...time, quiet("It has trained in no recent step.")];
  const pace = mine.gradient_seconds === null ? "" : ` A gradient takes it ${span(mine.gradient_seconds)}.`;
  return [
    element("h2", "", "This machine"),
    element("p", "", element("b", "", percent(mine.used)), ` of its work ${running ? "is" : "was"} used `, meter(mine.used)),
    quiet(`Over its last ${plural(mine.steps, "step")}.${pace}`),
    ...time,
    ...(mine.advice ? [element("p", "notice", withCode(`That is low, because ${mine.advice}.`))] : []),
  ];
}

const given = ({ batches, checked }) => batches + checked;

function rankRow(place, who, giver, tokens) {
  const amount = element("td", "number", count(Math.round(given(giver) * (tokens ?? 1))));
  return element("tr", "", element("td", "", String(place + 1)), who, amount);
}

function teamRows({ teams, batch_tokens: tokens }) {
  const who = (team) => element("td", "who", "Team ", element("bdi", "", team.name), quiet(` of ${team.members}`));
  const heading = element("th", "", "Teams");
  heading.colSpan = 3;
  const rows = teams.slice(0, TEAMS).map((team, place) => rankRow(place, who(team), team, tokens));
  return rows.length ? [element("tr", "", heading), ...rows] : [];
}

function leaders({ peers, me, batch_tokens: tokens }) {
  const ranked = peers.filter((row) => given(row) > 0 && row.standing !== "banned").sort((a, b) => given(b) - given(a));
  return ranked.flatMap((row, place) => {
    const who = element("td", "who", `Peer ${row.peer} `, element("bdi", "", row.name), row.peer === me ? quiet(" you") : null);
    return place < LEADERS || row.peer === me ? [rankRow(place, who, row, tokens)] : [];
  });
}

function figures(seen) {
  const { losses, audits, step_seconds: seconds, batches_a_second: pace, batch_tokens: tokens } = seen;
  const standing = (name) => seen.peers.filter((row) => row.standing === name).length;
  const members = seen.peers.length - standing("gone") - standing("banned");
  const lost = seen.missing.filter((peer) => seen.peers[peer]?.standing === "voting").length;
  const awake = members - standing("away") - lost;
  // Without new blocks the ledger drops nobody, and only a member's links tell who is missing.
  const unknown = seen.condition === "paused" && !seen.missing.length && seen.watching;
  const unmeasured = seen.evaluates ? "not measured yet" : "this peer does not measure it";
  const left = seen.condition === "training" && seen.seconds_left ? `, ${span(seen.seconds_left)} left` : "";
  const loss = seen.loss?.toPrecision(4) ?? (losses.length ? "not finite" : "–");
  return [
    ["Step", count(seen.step), `of ${count(seen.steps)}${left}`, meter(seen.step / seen.steps)],
    ["Held-out loss", loss, losses.length ? `from ${losses[0][1].toPrecision(4)}; lower is better` : unmeasured],
    [`${tokens ? "Tokens" : "Batches"} a second`, pace === null ? "–" : compact(pace * (tokens ?? 1)), "trained on by all together"],
    ["Awake", unknown ? "Unknown" : count(awake), `of ${plural(members, "member")}; ${count(standing("banned"))} banned`],
    ["Step time", seconds === null ? "–" : span(seconds), `${figure(seen.gradients ?? 0)} gradients used`],
    ["Checkers", count(audits.checkers), "repeat each gradient"],
  ].map(([name, value, note, extra = null]) =>
    element("div", "", element("dt", "", name), element("dd", "", element("b", "", value), quiet(note), extra)),
  );
}

function phaseItem([phase, seconds]) {
  return element("li", phase, `${phase} `, quiet(span(seconds)));
}

function peerRow(row, { me, missing }) {
  const suspensions = Object.entries(row.suspended).map(([role, until]) =>
    badge("suspended", `suspended ${role} until block ${count(until)}`),
  );
  const number = element("td", "who", `${row.peer} `, element("bdi", "", row.name), row.peer === me ? quiet(" you") : null);
  number.title = `Key ${row.key}`;
  return element(
    "tr",
    "",
    number,
    element("td", "standing", missing.includes(row.peer) ? badge("waiting", "missing") : badge(row.standing), suspensions),
    element("td", "optional", row.seat ? row.seat.join(", ") : quiet("–")),
    element("td", "address optional private", row.address ? element("bdi", "", row.address) : quiet("dials out")),
    element("td", "used", row.used === null ? quiet("–") : [meter(row.used), percent(row.used)]),
    element("td", "number", count(row.audited)),
  );
}

const plaintiff = (accuser, accused) => (accuser === accused ? "its checkers" : `peer ${accuser}`);

function openCase({ charge, accused, accuser, opened, jury, votes_needed: needed }) {
  const trial = jury ? `${needed} of ${jury} jurors must agree` : "waiting for a jury";
  return element(
    "article",
    "",
    element("h3", "", badge("waiting", "open"), `Peer ${accused[0]}: ${charge}`),
    quiet(`Brought by ${plaintiff(accuser, accused[0])} at block ${count(opened)}; ${trial}.`),
  );
}

function statement(quote) {
  const fields = Object.entries(quote.fields).map(([name, value]) => [
    name.replace("_", " "),
    typeof value === "string" ? digest(value) : element("code", "", JSON.stringify(value)),
  ]);
  const proof = [["statement", digest(quote.digest)], ["signature", digest(quote.signature)]];
  const block = "height" in quote.fields ? ` for block ${count(quote.fields.height)}` : "";
  const title = `${quote.kind}${block}, signed by peer ${quote.signer}`;
  return element("details", "", element("summary", "", title), pairs([...fields, ...proof]));
}

function ban(record, check) {
  const rows = [["Statement", record.statements.map(statement)]];
  if (record.case) {
    const needed = record.votes_needed ? `, ${record.votes_needed} needed` : "";
    const votes = `${record.signers.length}${record.jury ? ` of ${record.jury}` : ""} signed${needed}`;
    rows.unshift(["Charge", `${record.charge}, by ${plaintiff(record.accuser, record.accused)} against peer ${record.accused}`]);
    if (record.exhibits.length) rows.push(["Exhibits", record.exhibits.map(digest)]);
    rows.push(["Case", digest(record.case)]);
    rows.push(["Jury", votes, quiet(`: peers ${record.signers.join(", ")}`)]);
  }
  rows.push(["Check it", check ? element("code", "check", check) : "Any member or watcher can verify it from its own folder."]);
  const when = quiet(`step ${count(record.step)}, block ${count(record.height)}`);
  const title = element("h3", "", badge("banned"), `Peer ${record.peer}: ${record.reason}`, when);
  return element("article", "", title, pairs(rows));
}

function moment(time) {
  const date = new Date(1000 * time);
  const day = date.toDateString() === new Date().toDateString() ? {} : { month: "short", day: "numeric" };
  return date.toLocaleTimeString([], { hourCycle: "h23", ...day });
}

function happening({ time, step, event, peer, reason }) {
  const clock = element("time", "quiet", time === null ? `step ${count(step)}` : moment(time));
  const text = `${peer === null ? "" : `peer ${peer} `}${event}`;
  return element("li", "", clock, element("span", "", text, reason ? quiet(": ", element("bdi", "", withCode(reason))) : null));
}

function amendment({ after_step: step, in_effect, lacking, changes }) {
  const due = step === null ? "soon" : `after step ${count(step)}`;
  const pending = lacking ? `proposed, needs ${plural(lacking, "more vote")}` : `agreed, takes effect ${due}`;
  const when = element("time", "quiet", in_effect ? due : pending);
  return element("li", "", when, element("span", "", element("bdi", "", changes.join("; "))));
}

function notify(text) {
  byId("notice").hidden = !text;
  fill("notice", text, withCode);
}

// What the peer's owner should know or decide. `swarmgrad status` says the same.
function alerts({ advice, warnings, objection, upgrade }) {
  const texts = [
    ...warnings.map((warning) => `Warning: ${warning}`),
    objection && `This peer does not consent to the amendment, since ${objection}. To consent, run \`swarmgrad amend --accept\`.`,
    upgrade && `Upgrade: ${upgrade}.`,
    advice,
  ];
  return texts.filter(Boolean).map((text) => element("p", "notice", element("bdi", "", withCode(text))));
}

function metricSection([name, value]) {
  const title = element("h2", "", element("bdi", "", name), " ", quiet(figure(value, 4)));
  return element("section", "half", title, element("div", "chart"));
}

function drawCharts(seen) {
  const flags = seen.bans.map(({ step, peer }) => [step, `peer ${peer} banned`]);
  lineChart(byId("loss"), "Held-out loss by step", seen.losses, (loss) => figure(loss, 4), flags);
  const metrics = Object.entries(seen.metrics);
  fill("metrics", metrics.map(([name, points]) => [name, points.at(-1)[1]]), (latest) => latest.map(metricSection));
  byId("metrics").querySelectorAll(".chart").forEach((chart, at) => {
    lineChart(chart, `${metrics[at][0]} by step`, metrics[at][1], (value) => figure(value, 4));
  });
  lineChart(byId("radius"), "Clipping radius by step", seen.radius.recent, figure);
  if (!seen.watching) barChart(byId("timing"), "Time of each recent step", seen.recent_steps, span);
}

function draw(seen) {
  const { resources, condition } = seen;
  const who = seen.me === null ? "" : ` · seen by peer ${seen.me}`;
  const texts = {
    name: seen.name,
    about: `Volunteers train ${seen.about}, with ${compact(seen.floats)} parameters · run ${seen.run_id.slice(0, 12)}${who}`,
    clipping: `${figure(seen.radius.now)}, and at most ${figure(seen.radius.cap)}: how far liars could shift a step`,
    unit: `${seen.batch_tokens ? "tokens" : "batches"} trained on or checked`,
    grid: `grid of ${seen.rows} × ${seen.columns}, quorum ${seen.quorum}`,
    resources:
      seen.running && resources
        ? `${plural(resources.links, "link")} · ${size(resources.memory_bytes)} in memory · ` +
          `${size(resources.uploaded_bytes)} uploaded`
        : "",
  };
  document.title = `Step ${count(seen.step)} · ${seen.name} · swarmgrad`;
  document.querySelector("main").hidden = false;
  for (const [id, text] of Object.entries(texts)) fill(id, text, () => [text]);
  const stale = !seen.running || ["paused", "banned", "failed", "finished"].includes(condition);
  const old = !stale || !seen.last_commit_time ? "" : `These figures are old: this peer's last block came ${span(Math.max(1, seen.time - seen.last_commit_time))} ago.`;
  document.querySelector("main").classList.toggle("old", stale);
  document.body.classList.toggle("public", seen.public);
  const usual = seen.watching && condition === "training";
  notify(seen.reason && !usual ? `${condition[0].toUpperCase()}${condition.slice(1)}: ${seen.reason}` : condition === "finished" ? ENDED : old);
  const unused = condition === "training" && Boolean(seen.contribution?.advice);
  fill("condition", [condition, unused], () => [unused ? badge("waiting", "mostly unused") : badge(condition)]);
  fill("alerts", [seen.advice, seen.warnings, seen.objection, seen.upgrade], () => alerts(seen));
  fill("own", [seen.contribution, seen.time_shares, seen.running, seen.watching], () => ownWork(seen));
  byId("steps").hidden = seen.watching;
  fill("leaders", [seen.peers, seen.me], () => leaders(seen));
  fill("teams", seen.teams, () => teamRows(seen));
  fill("legend", PHASES, (phases) => [pairs(Object.entries(phases))]);
  fill("figures", seen, figures);
  fill("phases", seen.phases, (phases) => Object.entries(phases).map(phaseItem));
  fill("peers", [seen.peers, seen.missing], ([rows]) => rows.map((row) => peerRow(row, seen)));
  fill("cases", seen.cases, (cases) => cases.map(openCase));
  fill("bans", seen.bans, (bans) =>
    bans.length ? bans.map((record) => ban(record, seen.public ? "" : seen.check)).reverse() : [element("p", "empty", "Nobody has been banned.")],
  );
  fill("happenings", seen.happenings, (items) => items.map(happening).reverse());
  byId("amended").hidden = !seen.amendments.length;
  fill("amendments", seen.amendments, (items) => items.map(amendment).reverse());
  drawCharts(seen);
  window.onresize = () => drawCharts(seen);
}

let last;

// The server of `join --dashboard` ends with its peer, but any other may end by itself.
function lose(text) {
  const ended = ["finished", "banned", "failed"].includes(last?.condition);
  if (last) draw({ ...last, running: false, ...(ended ? {} : { condition: "stopped", reason: "" }) });
  if (!ended) fill("condition", "unknown", () => [badge("unknown", last ? "no contact" : "no data")]);
  if (last?.condition !== "finished") notify(ended ? `${text} It had ${last.condition === "failed" ? "failed" : "been banned"}: ${last.reason}` : text);
}

async function poll() {
  let seen;
  try {
    const reply = await fetch("overview.json", { signal: AbortSignal.timeout(PATIENCE_MILLISECONDS) });
    if (reply.ok) seen = await reply.json();
    else lose(await reply.text());
  } catch {
    const others = last?.public ? " The run may be going on without it." : "";
    lose(`The dashboard's server does not answer. This is the last that it said.${others}`);
  }
  setTimeout(poll, POLL_MILLISECONDS);
  if (seen) draw((last = seen));
}

poll();
