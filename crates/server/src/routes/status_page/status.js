// Draws what `shoal status --json` prints. Text from the cluster is only ever inserted as text.
"use strict";

const REFRESH_MS = 3000;
const REPLICA_STATES = ["serving", "behind", "catching-up", "building", "down"];
// A token is asked for, kept and sent only over HTTPS.
const isEncrypted = location.protocol === "https:";
let latest = null;
let selected = null;
let timer = null;

const byId = (id) => document.getElementById(id);
const count = (number) => Math.round(number).toLocaleString("en");
const percent = (share) => `${Math.round(100 * share)}%`;
const seconds = (time) => `${time.toFixed(1)} s`;

function bytes(number) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(number, 1)) / 10));
  return `${(number / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

function element(tag, properties, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  node.append(...children);
  return node;
}

function daysLeft(servers, resource) {
  const days = servers.map((server) => server.days_left[resource]).filter((days) => days !== null);
  if (days.length === 0) return "no forecast";
  const least = Math.min(...days);
  return least > 999 ? "years" : `${least.toFixed(least < 10 ? 1 : 0)} days`;
}

function drawFigures({ nodes, edges, epoch, lag, servers }) {
  const figures = {
    nodes: count(nodes),
    edges: count(edges),
    "graph epoch": count(epoch),
    "lag, at most": lag === null ? "unknown" : seconds(Math.max(lag, ...servers.map((server) => server.lag))),
    "servers up": `${servers.filter((server) => server.state === "up").length} of ${servers.length}`,
    "memory full in": daysLeft(servers, "memory"),
    "disk full in": daysLeft(servers, "disk"),
  };
  const figure = ([name, value]) => element("div", {}, element("dt", {}, name), element("dd", {}, value));
  byId("figures").replaceChildren(...Object.entries(figures).map(figure));
}

function drawGraphs({ graph, graphs }) {
  const link = ({ name }) =>
    name === graph ? element("b", {}, name) : element("a", { href: `?${new URLSearchParams({ graph: name })}` }, name);
  byId("graphs").replaceChildren(...(graphs.length > 1 ? graphs.map(link) : []));
}

function describe(server) {
  const zone = server.zone === null ? "" : `, zone ${server.zone}`;
  const head = `Server ${server.id} (${server.address}${zone}): ${server.state}, ${server.standing}, ${server.replicas} replicas, ${server.readers} readers`;
  if (server.state === "down") return head;
  return `${head}, ${count(server.reads_per_s)} reads/s, ${server.cores_busy.toFixed(1)} cores, ` +
    `${bytes(server.memory_bytes)} of ${bytes(server.memory_limit_bytes)} of memory, ${bytes(server.free_bytes)} of disk free`;
}

function drawServers(zones, catalog) {
  const cell = (server) => {
    const seat = server.id === catalog.leader ? "★" : catalog.members.includes(server.id) ? "•" : "";
    const state = server.state === "up" ? server.standing : server.state;
    const onclick = () => {
      selected = selected === server.id ? null : server.id;
      draw(latest);
    };
    const className = `server ${state}${server.id === selected ? " selected" : ""}`;
    return element("button", { className, title: describe(server), onclick }, `${server.id}${seat}`);
  };
  const zone = ([name, servers]) => element("div", { className: "zone" },
    element("small", {}, name === null ? "no zone" : `zone ${name}`),
    element("div", { className: "cells" }, ...servers.map(cell)));
  byId("servers").replaceChildren(...zones.map(zone));
}

// One bar for each server, or a cross if it is down. The axis reaches at least `top`, and a bar is marked once it is `high`.
function chart(title, servers, value, format, top, high) {
  const values = servers.filter((server) => server.state !== "down").map(value);
  const [most, mean] = [Math.max(0, ...values), values.reduce((sum, one) => sum + one, 0) / (values.length || 1)];
  const bar = (server) => {
    if (server.state === "down") return element("i", { className: "absent", title: `Server ${server.id} is down` }, "×");
    const className = server.id === selected ? "selected" : value(server) > high(mean) ? "high" : "";
    const node = element("i", { className, title: `Server ${server.id}: ${format(value(server))}` });
    node.style.height = `${(100 * value(server)) / Math.max(most, top)}%`;
    return node;
  };
  return element("div", {},
    element("h2", {}, `${title} `, element("small", {}, `mean ${format(mean)}, most ${format(most)}`)),
    element("div", { className: servers.length > 100 ? "bars" : "bars few" }, ...servers.map(bar)));
}

function drawCharts(servers, knowsLag) {
  const share = (used, all) => (all > 0 ? used / all : 0);
  const memory = (server) => share(server.memory_bytes, server.memory_limit_bytes);
  const disk = (server) => share(server.disk_bytes, server.disk_bytes + server.free_bytes);
  byId("charts").replaceChildren(
    chart("Reads a second", servers, (server) => server.reads_per_s, count, 1, (mean) => 1.5 * mean + 1),
    knowsLag ? chart("Lag", servers, (server) => server.lag, seconds, 1, () => 3) : element("h2", {}, "Lag ", element("small", {}, "unknown")),
    chart("Memory used", servers, memory, percent, 1, () => 0.75),
    chart("Disk used", servers, disk, percent, 1, () => 0.75));
}

function drawPartitions(partitions) {
  const cell = ({ id, nodes, replicas }) => {
    const places = replicas.map(({ server, state }) => `server ${server} (${state})`).join(", ");
    const isSelected = replicas.some(({ server }) => server === selected);
    const properties = { className: `partition${isSelected ? " selected" : ""}`, title: `Partition ${id}: ${count(nodes)} nodes on ${places}` };
    return element("div", properties, ...replicas.map(({ state }) => element("i", { className: state })));
  };
  byId("partitions").replaceChildren(...partitions.map(cell));
  byId("legend").replaceChildren(...REPLICA_STATES.flatMap((state) => [element("i", { className: state }), state]));
}

function drawList(id, items) {
  byId(id).replaceChildren(...(items.length ? items : [["None."]]).map((parts) => element("li", {}, ...parts)));
}

function repairs(partitions) {
  return partitions.flatMap(({ id, replicas }) => replicas
    .filter(({ state }) => state === "building" || state === "catching-up")
    .map(({ server, state, copied }) => [
      `Partition ${id} on server ${server}: ${state}`,
      ...(copied === null ? [] : [element("progress", { value: copied }), ` ${percent(copied)} copied`]),
    ]));
}

function draw(status) {
  latest = status;
  const zones = new Map();
  for (const server of status.servers) zones.set(server.zone, [...(zones.get(server.zone) ?? []), server]);
  const sorted = [...zones].sort(([one], [other]) => String(one).localeCompare(String(other), "en", { numeric: true }));
  const chosen = status.servers.find((server) => server.id === selected);

  if (status.healthy) showHealth("healthy", "up");
  else if (status.available) showHealth("degraded, but all reads and writes work", "behind");
  else showHealth("outage: some reads or writes fail", "down");
  drawGraphs(status);
  drawFigures(status);
  byId("problems").replaceChildren(...status.problems.map((problem) => element("li", {}, problem)));
  drawServers(sorted, status.catalog);
  byId("detail").textContent = chosen ? describe(chosen) : "Select a server to see its figures and its partitions.";
  drawCharts(sorted.flatMap(([, servers]) => servers), status.lag !== null);
  drawPartitions(status.partitions);
  drawList("repairs", repairs(status.partitions));
  const pin = ([name, epoch]) => [`${name}: graph epoch ${count(epoch)}, which holds back ${bytes(status.pin_bytes[name])}`];
  drawList("pins", Object.entries(status.pins).map(pin));
}

function showHealth(text, state) {
  Object.assign(byId("health"), { textContent: text, className: `badge ${state}` });
  document.title = `Shoal: ${text}`;
}

async function refresh() {
  const [token, main] = [isEncrypted && sessionStorage.getItem("token"), document.querySelector("main")];
  try {
    const headers = token ? { Authorization: `Bearer ${token}` } : {};
    const reply = await fetch(`status.json${location.search}`, { headers, signal: AbortSignal.timeout(10000) });
    byId("login").hidden = reply.status !== 401 || !isEncrypted;
    if (reply.status === 401) {
      main.hidden = true;
      showHealth("locked", "");
      byId("updated").textContent = !isEncrypted ? "Open this page with https://." : token ? await reply.text() : "";
      return;
    }
    if (!reply.ok) throw new Error(await reply.text());
    draw(await reply.json());
    Object.assign(main, { hidden: false, className: "" });
    byId("updated").textContent = `as ${location.host} saw it at ${new Date().toLocaleTimeString()}`;
  } catch (error) {
    main.className = "stale";
    showHealth("no answer", "behind");
    byId("updated").textContent = `${error.message}. Any other server has the same page.`;
  }
  clearTimeout(timer);
  timer = setTimeout(refresh, REFRESH_MS);
}

byId("login").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", byId("token").value.trim());
  refresh();
};

// A wall display can be given the token after "#token=", which a browser never sends anywhere.
const given = new URLSearchParams(location.hash.slice(1)).get("token");
if (given) {
  if (isEncrypted) sessionStorage.setItem("token", given);
  history.replaceState(null, "", location.pathname + location.search);
}
refresh();
