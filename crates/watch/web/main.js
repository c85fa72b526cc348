// Asks the server for a snapshot each second, while the page is in sight.

import { drawCharts, drawStream } from "./charts.js";
import { chooseJob, showJobs, showPrints, showResources } from "./jobs.js";
import * as panels from "./panels.js";

const PERIOD_MS = 1000;

// The token comes after the `#`, which a browser never sends. It is taken out of sight, and out of the history.
function takeToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) sessionStorage.setItem("token", token);
  history.replaceState(null, "", location.pathname);
}

async function ask(path) {
  const response = await fetch(`api/${path}`, { headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}` } });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

let latest;

async function refresh() {
  try {
    if (!document.hidden) {
      latest = await ask("snapshot");
      for (const show of [showJobs, showResources, showPrints, panels.show, drawCharts, drawStream]) show(latest);
    }
  } catch (error) {
    panels.showTrouble(error instanceof TypeError ? "The dashboard's server does not answer." : error.message);
  }
  setTimeout(refresh, PERIOD_MS);
}

async function explain(id) {
  panels.showExplanation(await ask(`explain/${encodeURIComponent(id)}`).catch((error) => ({ remark: error.message })));
}

document.getElementById("ask").addEventListener("submit", (event) => {
  event.preventDefault();
  explain(new FormData(event.target).get("id").trim());
});
// Not `click`, since a row may be replaced between the press and the release.
document.addEventListener("pointerdown", (event) => {
  const id = event.target.closest("tr[data-id]")?.dataset.id;
  if (id) explain(id);
  const job = event.target.closest("tr[data-job]")?.dataset.job;
  if (job) {
    chooseJob(job);
    showJobs(latest);
  }
});
document.getElementById("filter").addEventListener("input", () => latest && showPrints(latest));
addEventListener("hashchange", takeToken);
takeToken();
refresh();
