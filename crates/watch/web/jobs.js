// The user's side: jobs, their progress and their output, and what they use. As elsewhere, all of it is set as text.

import { byId, bytes, clock, count, duration, element, fillTable, total } from "./panels.js";

const DRIVER_DIGITS_SHOWN = 6;
// How near to its end the output must be scrolled, to go on following what is new.
const FOLLOWING_PX = 20;

let chosen = null;

// Until one is chosen, the newest that has not ended is shown.
export function chooseJob(driver) {
  chosen = driver;
}

function bar(parts, whole) {
  const pieces = Object.entries(parts).map(([className, amount]) => {
    const piece = element("div", [], className);
    piece.style.width = `${whole ? (100 * amount) / whole : 0}%`;
    return piece;
  });
  return element("div", pieces, "bar");
}

const nameOf = (job) => job.name ?? `driver …${job.driver.slice(-DRIVER_DIGITS_SHOWN)}`;
const left = (row) => row.running + row.waiting;

function showProgress(job) {
  const rows = (job?.functions ?? []).map((row) => {
    const { succeeded, failed, running, waiting } = row;
    const [ended, all] = [succeeded + failed, succeeded + failed + left(row)];
    const progress = bar({ done: succeeded, failed, busy: running }, all);
    const counts = [`${count(succeeded)} of ${count(all)}`, ...[running, waiting, failed].map((it) => (it ? count(it) : ""))];
    return { cells: [row.function, progress, ...counts, duration(ended ? row.took_us / ended : null)] };
  });
  byId("shown-job").textContent = job ? `of ${nameOf(job)}, out of what it has submitted so far` : "";
  fillTable("progress", ["Function", "", "Done", "Running", "Waiting", "Failed", "Mean time"], rows, "Nothing has run yet.");
}

const figure = (value) => (value === null ? "–" : `${+value.toPrecision(6)}`);

function showMetrics(job, metrics, at_s) {
  const own = metrics.filter((row) => row.driver === job?.driver);
  const rows = own.map((row) => {
    const labels = Object.entries(row.labels).map(([key, value]) => `${key}=${value}`);
    const value = row.count === null ? figure(row.value) : `mean ${figure(row.value)} of ${count(row.count)}`;
    return { cells: [row.name, labels.join(", "), row.kind, value, `${duration(Math.max(0, at_s - row.at_s) * 1e6)} ago`] };
  });
  byId("metrics").closest("section").hidden = !rows.length;
  fillTable("metrics", ["Name", "Labels", "Kind", "Value", "Changed"], rows);
}

export function showJobs({ jobs, metrics, at_s }) {
  const shown = jobs.find((job) => job.driver === chosen) ?? jobs[0];
  showProgress(shown);
  showMetrics(shown, metrics, at_s);
  const rows = jobs.map((job) => {
    const counts = [(it) => it.succeeded, left, (it) => it.failed].map((of) => count(total(job.functions, of)));
    const took_s = (job.ended_s ?? at_s) - job.started_s;
    const times = job.started_s ? [clock(job.started_s), duration(Math.max(0, took_s) * 1e6)] : ["–", "–"];
    const className = `${job.ended_s ? "ended" : job.state} ${job === shown ? "chosen" : ""}`;
    const state = job.state === "failed" ? `failed (${job.exit_status})` : job.state;
    return { job: job.driver, className, cells: [nameOf(job), state, ...times, ...counts, job.owner ?? "", job.command ?? ""] };
  });
  fillTable("jobs", ["Name", "State", "Started", "Time", "Done", "Left", "Failed", "Owner", "Command"], rows, "None yet.");
}

export function showResources({ nodes }) {
  const living = nodes.filter((node) => node.state !== "down");
  const sum = (field) => total(living, (node) => node[field] ?? 0);
  const amount = (field) => +sum(field).toFixed(1);
  const [busy, reserved] = [sum("busy_cpus"), sum("reserved_cpus")];
  const extra = amount("extra_cores") ? `; ${amount("extra_cores")} other cores in use too` : "";
  const cpus = `${amount("busy_cpus")} of ${amount("cpus")} busy, ${amount("reserved_cpus")} reserved${extra}`;
  const rows = [["CPUs", bar({ busy, reserved: Math.max(0, reserved - busy) }, sum("cpus")), cpus]];

  const gpus = sum("gpus") ? `${amount("reserved_gpus")} of ${amount("gpus")} reserved` : "none";
  rows.push(["GPUs", bar({ reserved: sum("reserved_gpus") }, sum("gpus")), gpus]);

  // It is the fullest machine that runs out, and several nodes may share one.
  const worst = (of) => living.filter((node) => Number.isFinite(of(node))).sort((a, b) => of(b) - of(a))[0];
  const tight = worst((node) => node.memory_used_bytes / node.memory_bytes);
  if (tight) {
    const text = `${bytes(tight.memory_used_bytes)} of ${bytes(tight.memory_bytes)} on the fullest, ${tight.machine}`;
    rows.push(["Memory", bar({ busy: tight.memory_used_bytes }, tight.memory_bytes), text]);
  }
  const stored = `${bytes(sum("blob_bytes"))} with copies; ${bytes(sum("store_bytes"))} fits in memory`;
  rows.push(["Large values", bar({ busy: Math.min(sum("blob_bytes"), sum("store_bytes")) }, sum("store_bytes")), stored]);

  const full = worst((node) => -(node.disk_free_bytes ?? NaN));
  if (full) {
    const text = `${bytes(full.disk_free_bytes)} free on the fullest, ${full.machine}`;
    const taken = full.disk_is_full ? bar({ full: 1 }, 1) : bar({ busy: full.blob_bytes }, full.blob_bytes + full.disk_free_bytes);
    rows.push(["Disk", taken, text]);
  }
  fillTable("resources", [], rows.map((cells) => ({ cells })));
}

export function showPrints({ prints }) {
  const [box, filter] = [byId("prints"), byId("filter").value.toLowerCase()];
  const isFollowing = box.scrollHeight - box.scrollTop - box.clientHeight < FOLLOWING_PX;
  // Text that has been scrolled back to, or selected, is being read.
  if (!isFollowing || (box.contains(getSelection().anchorNode) && !getSelection().isCollapsed)) return;
  const wanted = prints.filter(({ source, text }) => `${source} ${text}`.toLowerCase().includes(filter));
  const line = ({ at_s, source, text }) => element("div", [element("span", `${clock(at_s)} ${source}  `), text.trimEnd()]);
  box.replaceChildren(...(wanted.length ? wanted.map(line) : [element("div", "Nothing has been printed.", "empty")]));
  box.scrollTop = box.scrollHeight;
}
