// Draws /v1/status once a second. All text goes in as text, never as markup.

import { plot } from "./plot.js";

const REFRESH_MS = 1000;
// Each of these asks every node.
const VOLUMES_REFRESH_MS = 5000;
const ANSWER_TIME_MAX_MS = 10_000;
const ROWS_MAX = 10;
const PLOTS = {
  rate: { cluster_commits_per_s: "cluster", commits_per_s: "this node", faults_per_s: "failed requests" },
  latency: { commit_p50_ms: "p50", commit_p99_ms: "p99" },
  store: { store_writes_per_s: "writes", store_reads_per_s: "reads" },
};

const find = (selector) => document.querySelector(selector);
const count = (value) =>
  value == null ? "–" : Math.abs(value).toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });
const mebibytes = (bytes) => `${count(bytes / 2 ** 20)} MiB`;

function element(tag, className, ...children) {
  const node = document.createElement(tag);
  node.className = className;
  node.append(...children);
  return node;
}

function link(volume) {
  const anchor = element("a", "", volume);
  anchor.href = `v1/volumes/${encodeURIComponent(volume)}/status`;
  return anchor;
}

// Leaves unchanged content alone, so that text can be selected and copied.
function fill(parent, children) {
  const same = (child, index) => child.isEqualNode(parent.childNodes[index]);
  if (children.length !== parent.childNodes.length || !children.every(same)) parent.replaceChildren(...children);
}

// A heading that starts with # is that of a column of numbers.
function table(id, headings, rows, note) {
  const kind = (column) => (headings[column].startsWith("#") ? "number" : "");
  const row = (tag, cells) => element("tr", "", ...cells.map((cell, column) => element(tag, kind(column), cell)));
  const head = row("th", headings.map((heading) => heading.replace("#", "")));
  fill(find(`#${id} table`), rows.length ? [head, ...rows.map((cells) => row("td", cells))] : []);
  find(`#${id} .note`).textContent = note ?? (rows.length ? "" : "None.");
}

function drawFigures(status) {
  const last = status.samples.at(-1) ?? {};
  const figures = {
    "Cluster commits/s": count(last.cluster_commits_per_s),
    "Commit p99 here": last.commit_p99_ms == null ? "–" : `${count(last.commit_p99_ms)} ms`,
    Nodes: count(status.members.length),
    Lanes: count(status.lanes.length),
    Volumes: count(status.lanes.reduce((sum, lane) => sum + lane.volumes, 0)),
    "Subscribers here": count(status.subscribers.error ? null : status.subscribers.count),
    "Window here": mebibytes(status.window_bytes),
    "Page cache here": mebibytes(status.page_cache_bytes),
  };
  const tile = ([name, value]) => element("div", "", element("dt", "", name), element("dd", "", value));
  fill(find("#figures"), Object.entries(figures).map(tile));
}

function drawPlots(samples) {
  for (const [id, series] of Object.entries(PLOTS)) {
    const key = ([field, name], index) => element("span", `series-${index}`, `● ${name} ${count(samples.at(-1)?.[field])}`);
    fill(find(`#${id} .legend`), Object.entries(series).map(key));
    plot(find(`#${id} svg`), samples, Object.keys(series));
  }
}

function drawLanes(lanes) {
  const headings = ["Lane", "Sequencer", "Standby", "Route", "#Epoch", "#Shards", "#Volumes", "#Commits/s", "#Uncompacted"];
  const cells = (lane) => [
    lane.lane, lane.sequencer, lane.standby ?? "–", lane.route,
    ...[lane.epoch, lane.shards, lane.volumes, lane.commits_per_s].map(count), mebibytes(lane.uncompacted_bytes),
  ];
  table("lanes", headings, lanes.map(cells));

  const hottest = lanes.flatMap((lane) => lane.hottest.map(([volume, rate]) => [volume, lane.lane, rate]));
  const rows = hottest.sort((a, b) => b[2] - a[2]).slice(0, ROWS_MAX);
  table("hottest", ["Volume", "#Lane", "#Commits/s"], rows.map(([volume, lane, rate]) => [link(volume), lane, count(rate)]));
}

function drawFullest(volumes) {
  if (!volumes) return table("fullest", [], [], "Unknown.");
  const rows = volumes.map((each) => [link(each.volume), mebibytes(each.bytes), count(each.fill * 100)]);
  table("fullest", ["Volume", "#Size", "#% of the limit"], rows, rows.length ? undefined : "None has 256 MiB.");
}

function drawVolumes({ slowest, blocked, silent }) {
  const note = silent.length ? `No answer from ${silent.join(", ")}.` : undefined;
  const blocker = (open) => (open ? [count(open.age_ms / 1000), open.id, open.subject ?? "–", open.statement] : ["–", "–", "–", "–"]);
  const waits = blocked.map((each) => [link(each.volume), count(each.waiting), ...blocker(each.oldest)]);
  table("blocked", ["Volume", "#Waiting", "#Oldest transaction, s", "Id", "Subject", "Its last statement"], waits, note);
  const runs = slowest.map((each) => [link(each.volume), count(each.longest_ms), each.sql]);
  table("slowest", ["Volume", "#Longest run, ms", "Statement"], runs, note);
}

function drawLag(id, heading, lag) {
  const shown = lag.furthest.slice(0, ROWS_MAX);
  const rows = shown.map((each) => [each.name, count(each.volumes), each.diverged ? "diverged" : count(each.commits), each.worst_volume ?? "–", count(each.seconds ?? 0)]);
  const more = lag.count > shown.length ? `And ${count(lag.count - shown.length)} more.` : undefined;
  table(id, [heading, "#Volumes", "#Commits behind", "Most in", "#Seconds behind"], rows, lag.error ? `Unknown: ${lag.error}` : more);
}

function trouble(status) {
  const cut = status.lanes.filter((lane) => lane.route !== "direct").map((lane) => lane.lane);
  const stopped = status.lanes.find((lane) => lane.damage);
  if (stopped) return `Lane ${stopped.lane} has stopped: ${stopped.damage}`;
  if (status.errors.damaged) return "Damage was found in the bucket: run fencepost verify";
  if (status.samples.slice(-10).some((sample) => sample.faults_per_s)) {
    const seen = Object.entries(status.errors).filter(([, times]) => times);
    return `Requests are failing. So far: ${seen.map(([code, times]) => `${code} ${count(times)}`).join(", ")}`;
  }
  if (!status.lanes.length) return "No lane has a sequencer yet";
  if (cut.length) return `No direct link to the sequencer of lane ${cut.join(", ")}`;
  if (status.consumers.error && status.consumers.count) return "A consumer is damaged: run fencepost verify";
  if (status.consumers.error) return "The object store or a sequencer is not answering";
  return null;
}

function draw(status) {
  const [hours, minutes] = [Math.floor(status.uptime_s / 3600), Math.floor(status.uptime_s / 60) % 60];
  find("#node").textContent = `${status.address} · version ${status.version} · up ${hours} h ${minutes} min`;
  drawFigures(status);
  drawPlots(status.samples);
  drawLanes(status.lanes);
  drawFullest(status.fullest_volumes);
  drawLag("subscribers", "Client", status.subscribers);
  drawLag("consumers", "Name", status.consumers);
  const member = (each) => element("li", "", each.address, each.sequences ? "" : " (edge only)");
  fill(find("#members"), status.members.map(member));
}

async function load(path) {
  // Unlike a relative URL, this leaves out a password in the address, which fetch refuses.
  const url = `${location.origin}${location.pathname}${path}`;
  const response = await fetch(url, { signal: AbortSignal.timeout(ANSWER_TIME_MAX_MS) }).catch(() => {
    throw new Error("This node does not answer");
  });
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  return body;
}

function show(problem, stale) {
  find("#health").textContent = problem ?? "Serving";
  find("#health").classList.toggle("bad", problem !== null);
  find("main").classList.toggle("stale", stale);
}

async function refresh() {
  try {
    // A hidden tab asks nothing of the cluster.
    if (document.hidden) return;
    const status = await load("v1/status?samples=300");
    draw(status);
    show(trouble(status), false);
  } catch (error) {
    show(error.message, true);
  } finally {
    setTimeout(refresh, REFRESH_MS);
  }
}

async function refreshVolumes() {
  try {
    if (!document.hidden) drawVolumes(await load("v1/status/volumes"));
  } catch (error) {
    for (const id of ["blocked", "slowest"]) table(id, [], [], `Unknown: ${error.message}`);
  } finally {
    setTimeout(refreshVolumes, VOLUMES_REFRESH_MS);
  }
}

refresh();
refreshVolumes();
