// All that is text. It is only ever set as text, since labels and tracebacks come from users' programs.

const MOST_LABELLED_NODES = 16;
const EPISODE_GAP_S = 5;
const NODE_MAP_AREA_PX2 = 100_000;

export const byId = (id) => document.getElementById(id);
export const total = (rows, of) => rows.reduce((sum, row) => sum + of(row), 0);
export const clock = (at) => new Date(at * 1000).toTimeString().slice(0, 8);
export const bytes = (size) => (size < 1e9 ? `${(size / 1e6).toFixed(1)} MB` : `${(size / 1e9).toFixed(1)} GB`);
export const count = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 }).format;

export function duration(us) {
  if (us == null) return "–";
  if (us < 1e6) return `${us < 1e4 ? +(us / 1e3).toFixed(2) : Math.round(us / 1e3)} ms`;
  return us < 120e6 ? `${(us / 1e6).toFixed(1)} s` : us < 7200e6 ? `${Math.round(us / 60e6)} min` : `${(us / 3600e6).toFixed(1)} h`;
}

export function element(tag, children = [], className = "") {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...[children].flat());
  return made;
}

export function fillTable(id, heading, rows, whenEmpty) {
  const lines = rows.map(({ cells, id, job, className }) => {
    const line = element("tr", cells.map((cell) => element("td", cell)), className);
    if (id) line.dataset.id = id;
    if (job) line.dataset.job = job;
    // A long name is cut short.
    line.firstChild.title = line.firstChild.textContent;
    return line;
  });
  const head = element("tr", heading.map((name) => element("th", name)));
  byId(id).replaceChildren(...(rows.length ? [head, ...lines] : [element("caption", whenEmpty, "empty")]));
}

function setPill(id, text, isBad) {
  Object.assign(byId(id), { textContent: text, className: isBad ? "pill bad" : "pill", hidden: false });
}

function setAlert(text) {
  Object.assign(byId("alert"), { textContent: text, hidden: !text });
}

const SHADINGS = {
  busy: (node) => node.busy_cpus / node.cpus,
  queue: (node) => node.queued / (4 * node.cpus),
  memory: (node) => node.memory_used_bytes / node.memory_bytes,
  gpus: (node) => node.reserved_gpus / node.gpus,
  store: (node) => node.blob_bytes / node.store_bytes,
};

function describe(node) {
  const title = `${node.machine}  ${node.id}${node.is_spot ? "  spot" : ""}`;
  if (node.state === "down") return `${title}\ndown\nits data has ${node.copies} copies elsewhere`;
  return [
    node.state === "ready" ? title : `${title}  ${node.state}`,
    `${node.busy_cpus?.toFixed(1) ?? "?"} of ${node.cpus} CPUs busy, ${count(node.calls_per_s ?? 0)} calls/s`,
    `${node.actors} actors, ${count(node.queued)} queued${node.gpus ? `, ${node.reserved_gpus} of ${node.gpus} GPUs reserved` : ""}`,
    `memory ${bytes(node.memory_used_bytes)}, free disk ${node.disk_free_bytes == null ? "?" : bytes(node.disk_free_bytes)}`,
  ].join("\n");
}

function showNodes(nodes) {
  const [map, isDense] = [byId("nodes"), nodes.length > MOST_LABELLED_NODES];
  map.className = isDense ? "dense" : "";
  map.style.setProperty("--cell", `${isDense ? Math.max(6, Math.min(40, Math.sqrt(NODE_MAP_AREA_PX2 / nodes.length))) : 240}px`);
  // Cells are kept from one second to the next, so that a tooltip stays open.
  while (map.children.length < nodes.length) map.append(element("div"));
  while (map.children.length > nodes.length) map.lastChild.remove();
  nodes.forEach((node, index) => {
    const load = Math.min(1, SHADINGS[byId("shading").value](node) || 0);
    const cell = Object.assign(map.children[index], { className: node.state, title: describe(node) });
    cell.textContent = isDense ? "" : describe(node);
    cell.style.background = node.state === "ready" ? `hsl(211 62% ${94 - (isDense ? 60 : 28) * load}%)` : "";
  });
  byId("actor-count").textContent = `${count(total(nodes, (node) => node.actors))} in all; those restarted most come first`;
}

// The latest episode comes first, and each reads from its cause down to its last recovery.
function showEvents(events) {
  const episodes = [];
  for (const event of events) {
    if (!episodes.length || event.at_s - episodes[0].at(-1).at_s > EPISODE_GAP_S) episodes.unshift([]);
    episodes[0].push(event);
  }
  const rows = episodes.flatMap((episode) => {
    const first = episode.find((event) => event.is_cause) ?? episode[0];
    const last = episode.findLast((event) => event.kind === "recovery" && event.at_s > first.at_s);
    const outcome = first.is_cause && last ? `; the last recovery came ${duration((last.at_s - first.at_s) * 1e6)} later` : "";
    return [first, ...episode.filter((event) => event !== first)].map((event) => ({
      cells: [clock(event.at_s), event.text + (event.count > 1 ? ` (× ${event.count})` : "") + (event === first ? outcome : "")],
      className: `${event.kind} ${event.is_cause ? "cause" : ""} ${event === first ? "opens" : ""}`,
    }));
  });
  fillTable("events", [], rows, "Nothing has failed.");
}

function showErrors(errors) {
  const known = new Map([...byId("errors").children].map((details) => [details.dataset.key, details]));
  errors.forEach((error) => {
    const key = `${error.function}: ${error.cause}`;
    const details = known.get(key) ?? byId("errors").appendChild(element("details", [element("summary"), element("pre")]));
    details.dataset.key = key;
    details.firstChild.textContent = `${count(error.count)} × ${key} (last at ${clock(error.at_s)}, on ${error.node})`;
    // One that is open may be being read or copied.
    if (!details.open) details.lastChild.textContent = error.traceback || "A worker that dies leaves no traceback. Look in its node's log for a segfault, an exit or too much memory.";
    known.delete(key);
  });
  known.forEach((details) => details.remove());
  if (!errors.length) byId("errors").append(element("div", "None.", "empty"));
}

export function show({ nodes, shards, shards_short, outages, congestion, events, actors, tasks, errors }) {
  const up = nodes.filter((node) => node.state !== "down").length;
  setPill("health", `${up} of ${nodes.length} nodes up`, up < nodes.length);
  const copies = shards_short ? `the data of ${shards_short} of ${shards} nodes is short of copies` : "all data has its copies";
  setPill("copies", copies, shards_short);
  setAlert(outages.concat(congestion ?? []).join("\n"));
  showNodes(nodes);
  showErrors(errors);
  showEvents(events);

  const actorRow = ({ id, label, name, node, state, restarts, checkpoint_age_us, replay_us, replay_steps, restores_from, kept_bytes }) => ({
    id,
    className: state,
    cells: [name ? `${label} “${name}”` : label, node, state, restores_from, duration(checkpoint_age_us), `${duration(replay_us)}, ${replay_steps} steps`, bytes(kept_bytes), restarts],
  });
  fillTable("actors", ["Class", "Node", "State", "Restores from", "Checkpoint age", "To replay", "Kept", "Restarts"], actors.map(actorRow), "None.");

  const taskRow = ({ id, label, node, why }) => ({ id, cells: [label, node, why] });
  fillTable("tasks", ["Function", "Node", "State"], tasks.map(taskRow), "None.");
}

export function showTrouble(text) {
  setPill("health", "no data", true);
  byId("copies").hidden = true;
  setAlert(text);
}

export function showExplanation({ chain = [], remark, congestion, story = [] }) {
  const dialog = byId("explanation");
  const moment = ({ ago_s, text }) => element("li", ago_s == null ? text : `${duration(ago_s * 1e6)} ago: ${text}`);
  dialog.firstElementChild.replaceChildren(
    element("h2", "What it waits for"),
    element("ol", chain.map((link) => element("li", [link.text, element("code", link.id)]))),
    element("p", [congestion, remark].filter(Boolean).join(" "), "failure"),
    element("h2", "Its story"),
    element("ul", story.map(moment)),
  );
  if (!dialog.open) dialog.showModal();
}
