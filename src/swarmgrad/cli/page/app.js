// Polls overview.json and draws it.

import { barChart, lineChart } from "./charts.js";
import { compact, count, element, figure, percent, plural, size, span, withCode } from "./text.js";

const POLL_MILLISECONDS = 1000;
const PATIENCE_MILLISECONDS = 15000;
const LEADERS = 8;
const TEAMS = 3;
const ENDED = "The run has ended. These figures are from its last steps.";
const PHASES = {
  apply: "Applying the last step to the model",
  compute: "Computing this peer's batches",
  wait: "Waiting until the crews have agreed on their results",
  exchange: "Exchanging the results, adding them up and saving the sum",
};
// The log's events whose names alone would say little.
const EVENTS = {
  convicted: "signed a wrong result, and is suspended",
  expired: "has been away for too long",
  batch_failed: "the task failed on a batch",
  left_out: "a batch was left out",
  awaiting_data: "waiting for data",
  stocking: "downloading the task's files",
  unfit: "stopped training",
  resumed: "caught up",
  unpaused: "going on",
  lingering: "serving the model",
  snapshot: "skipped ahead",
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

function ownWork({ contribution: mine, idle, time_shares: shares, running, watching }) {
  const title = element("h2", "", "This machine");
  if (watching) return [title, quiet("It only watches the run.")];
  const time = shares ? [element("p", "", `Its time in the last 100 steps or fewer, with any pauses: ${percent(shares.training)} training.`)] : [];
  const notes = [idle && `It does not train just now, because ${idle}.`, mine?.advice && `That is low, because ${mine.advice}.`];
  const notices = notes.filter(Boolean).map((text) => element("p", "notice", withCode(text)));
  if (!mine) return [title, ...time, quiet("It has trained in no recent step."), ...notices];
  const pace = mine.batch_seconds === null ? "" : ` A batch takes it ${span(mine.batch_seconds)}.`;
  return [
    title,
    element("p", "", element("b", "", percent(mine.used)), ` of its work ${running ? "is" : "was"} used `, meter(mine.used)),
    quiet(`Over its last ${plural(mine.steps, "step")}.${pace}`),
    ...time,
    ...notices,
  ];
}

function rankRow(place, who, giver, tokens) {
  const amount = element("td", "number", count(giver.batches * (tokens ?? 1)));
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
  const ranked = peers.filter((row) => row.batches > 0 && row.standing !== "banned").sort((a, b) => b.batches - a.batches);
  return ranked.flatMap((row, place) => {
    const who = element("td", "who", `Peer ${row.peer} `, element("bdi", "", row.name), row.peer === me ? quiet(" you") : null);
    return place < LEADERS || row.peer === me ? [rankRow(place, who, row, tokens)] : [];
  });
}

function figures(seen) {
  const { losses, crews, step_seconds: seconds, batches_a_second: pace, batch_tokens: tokens } = seen;
  const standing = (name) => seen.peers.filter((row) => row.standing === name).length;
  const members = seen.peers.length - standing("gone") - standing("banned");
  const lost = seen.missing.filter((peer) => seen.peers[peer]?.standing === "voting").length;
  const awake = members - standing("away") - lost;
  // Without new blocks the ledger drops nobody, and only a member's links tell who is missing.
  const unknown = seen.condition === "paused" && !seen.missing.length && seen.watching;
  const unmeasured = seen.evaluates ? "not measured yet" : "this peer does not measure it";
  const left = seen.condition === "training" && seen.seconds_left ? `, ${span(seen.seconds_left)} left` : "";
  const loss = seen.loss?.toPrecision(4) ?? (losses.length ? "not finite" : "–");
  const counted = crews.last_step === null ? "no step yet" : `${count(crews.last_step)} of ${count(crews.full_step)} batches counted`;
  const sizes = crews.smallest === crews.largest ? crews.smallest : `${crews.smallest} to ${crews.largest}`;
  return [
    ["Step", count(seen.step), `of ${count(seen.steps)}${left}`, meter(seen.step / seen.steps)],
    ["Held-out loss", loss, losses.length ? `from ${losses[0][1].toPrecision(4)}; lower is better` : unmeasured],
    [`${tokens ? "Tokens" : "Batches"} a second`, pace === null ? "–" : compact(pace * (tokens ?? 1)), "trained on by all together"],
    ["Awake", unknown ? "Unknown" : count(awake), `of ${plural(members, "member")}; ${count(standing("banned"))} banned`],
    ["Step time", seconds === null ? "–" : span(seconds), counted],
    ["Crews", count(crews.count), crews.count ? `of size ${sizes}, whose members check each other` : "none just now"],
  ].map(([name, value, note, extra = null]) =>
    element("div", "", element("dt", "", name), element("dd", "", element("b", "", value), quiet(note), extra)),
  );
}

function phaseItem([phase, seconds]) {
  return element("li", phase, `${phase} `, quiet(span(seconds)));
}

function peerRow(row, { me, missing }) {
  const standing = missing.includes(row.peer) ? badge("waiting", "missing") : badge(row.standing);
  const number = element("td", "who", `${row.peer} `, element("bdi", "", row.name), row.peer === me ? quiet(" you") : null);
  number.title = `Key ${row.key}`;
  return element(
    "tr",
    "",
    number,
    element("td", "standing", standing, row.suspended ? badge("suspended") : null),
    element("td", "optional", row.crew ? String(row.crew) : quiet("–")),
    element("td", "address optional private", row.address ? element("bdi", "", row.address) : quiet("no open port")),
    element("td", "used", row.used === null ? quiet("–") : [meter(row.used), percent(row.used)]),
    element("td", "number", row.batch_seconds === null ? quiet("–") : span(row.batch_seconds)),
  );
}

function ban(record, check) {
  const rows = [["Job", digest(record.job)], ["It signed", digest(record.wrong_result)]];
  if (record.right_result) rows.push(["Right is", digest(record.right_result)]);
  rows.push(["Signature", digest(record.signature)]);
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
  const text = `${peer === null ? "" : `peer ${peer} `}${EVENTS[event] ?? event}`;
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
function alerts({ advice, warnings, objection, upgrade, usage }) {
  const lost = usage.failed + usage.missing;
  const texts = [
    lost && `The run has left out ${count(lost)} of its batches. \`swarmgrad status\` says which, and why.`,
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
  lineChart(byId("counted"), "Share of the batches that counted, by step", seen.crews.recent_shares, percent);
  if (!seen.watching) barChart(byId("timing"), "Time of each recent step", seen.recent_steps, span);
}

function draw(seen) {
  const { resources, condition } = seen;
  const who = seen.me === null ? "" : ` · seen by peer ${seen.me}`;
  const texts = {
    name: seen.name,
    about: `Volunteers train ${seen.about}, with ${compact(seen.floats)} parameters · run ${seen.run_id.slice(0, 12)}${who}`,
    full: `a full step has ${count(seen.crews.full_step)}`,
    unit: `${seen.batch_tokens ? "tokens" : "batches"} trained on`,
    quorum: `a step needs ${plural(seen.quorum, "vote")}`,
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
  const unused = condition === "training" && (seen.idle ? "only voting" : seen.contribution?.advice && "mostly unused");
  fill("condition", [condition, unused], () => [unused ? badge("waiting", unused) : badge(condition)]);
  fill("alerts", [seen.advice, seen.warnings, seen.objection, seen.upgrade, seen.usage.failed, seen.usage.missing], () => alerts(seen));
  fill("own", [seen.contribution, seen.idle, seen.time_shares, seen.running, seen.watching], () => ownWork(seen));
  byId("steps").hidden = seen.watching;
  fill("leaders", [seen.peers, seen.me], () => leaders(seen));
  fill("teams", seen.teams, () => teamRows(seen));
  fill("legend", PHASES, (phases) => [pairs(Object.entries(phases))]);
  fill("figures", seen, figures);
  fill("phases", seen.phases, (phases) => Object.entries(phases).map(phaseItem));
  fill("peers", [seen.peers, seen.missing], ([rows]) => rows.map((row) => peerRow(row, seen)));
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
