// Asks the viewer for the latest view once a second, and shows it.

import { ask } from "./ask.js";
import { showHealth, showMeters } from "./cluster.js";
import { $, element, fill, trouble } from "./draw.js";
import { endOutage } from "./exports.js";
import "./meter.js";
import { when } from "./numbers.js";
import { showRecoveries } from "./packet.js";
import { showRates } from "./rates.js";
import "./report.js";
import { start } from "./route.js";
import { showStations } from "./stations.js";

const staleAfterMs = 4000;
let latest = {}; // the cluster's state, the time at which it was so, and any error since

// showState runs by the page's own clock, so it warns however the figures stopped coming.
function showState() {
  const age = Date.now() - latest.at;
  const stale = Boolean(latest.error) || age > staleAfterMs;
  const state = !stale ? latest.state ?? "connecting" : latest.state ? "stale" : "no data";
  fill($("#state"), state);
  $("#state").className = `pill ${stale ? "unavailable" : state}`;
  document.title = state === "healthy" ? "Reweave" : `Reweave: ${state}`;
  $("main").classList.toggle("stale", stale);
  $("#offline").hidden = !stale;
  const since = latest.state ? [element("b", "", `Nothing new since ${when(latest.at)}, so it is not known whether data is at risk.`)] : [];
  fill($("#offline"), ...(stale ? [...since, ...trouble(latest.error ?? { message: "The dashboard's process or the cluster is slow to answer." })] : []));
}

async function refresh() {
  try {
    const asked = Date.now(), view = await ask("view", {}, AbortSignal.timeout(10_000));
    latest = { state: view.health?.state, at: view.health ? asked - view.age_ms : undefined, error: view.error };
    if (view.error?.refused && !$("main").hidden) location.reload(); // which drops all that the panels hold
    if (!view.health) return;
    if ($("main").hidden) {
      $("main").hidden = false;
      start();
    }
    showHealth(view.health, view.loads);
    showMeters(view.worst_meters ?? [], view.health.groups, view.labels ?? {});
    showRates(view.history ?? [], view.health);
    showStations(view.stations);
    showRecoveries(view.recoveries ?? [], view.labels ?? {});
    if (!view.error) endOutage();
  } catch (error) {
    latest.error = error;
  } finally {
    showState();
    setTimeout(refresh, 1000);
  }
}

setInterval(showState, 500);
refresh();
