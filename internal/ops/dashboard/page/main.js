// Asks the viewer for the latest view once a second, and shows it.

import { showHealth, showMeters } from "./cluster.js";
import { $, fill, prose } from "./draw.js";
import { showMap } from "./map.js";
import { showRecoveries, showStory } from "./packet.js";
import { showRates } from "./rates.js";

// The link's token moves to storage that only this tab and port can read, and
// out of the address bar, where a screenshot would give it away.
function takeToken() {
  if (!location.hash) return;
  sessionStorage.setItem("token", location.hash.slice(1));
  history.replaceState(null, "", "/");
}

async function ask(path) {
  const response = await fetch(path, { headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}` } }).catch(() => {
    throw new Error("The dashboard's process has stopped. Run `reweave dashboard` again, and open its new link.");
  });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

// showState says how the cluster is. Figures that may be out of date are dimmed.
function showState(state, trouble) {
  $("#state").textContent = state;
  $("#state").className = `pill ${trouble ? "unavailable" : state}`;
  document.title = state === "healthy" ? "Reweave" : `Reweave: ${state}`;
  $("#offline").hidden = !trouble;
  fill($("#offline"), ...prose(trouble ?? ""));
  $("main").classList.toggle("stale", Boolean(trouble));
}

async function refresh() {
  try {
    const view = await ask("v1/view");
    if (view.error) showState("no answer", `The cluster does not answer: ${view.error}`);
    else showState(view.health?.state ?? "connecting");
    if (!view.health) return;
    $("main").hidden = false;
    showHealth(view.health, view.loads);
    showMeters(view.worst_meters ?? []);
    showRates(view.history ?? [], view.health.totals);
    showMap(view.stations);
    showRecoveries(view.recoveries ?? [], explain);
  } catch (error) {
    showState("no data", error.message);
  } finally {
    setTimeout(refresh, 1000);
  }
}

let lookups = 0; // only the latest one's answer is shown

// explain shows what is known of the packet at once, and then all that the cluster finds.
async function explain(eui, fcnt, known) {
  const lookup = ++lookups, packets = known ? [known] : [];
  $("#lookup").eui.value = eui;
  $("#lookup").fcnt.value = fcnt;
  showStory({ summary: ["Searching…"], packets });
  const story = await ask(`v1/explain?${new URLSearchParams({ eui, fcnt, session: known?.session ?? "" })}`).catch((error) => ({ summary: [error.message], packets }));
  if (lookup === lookups) showStory(story.packets.length || !known ? story : { summary: [], packets });
}

$("#lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  explain(event.target.eui.value, event.target.fcnt.value);
});
addEventListener("hashchange", takeToken);
takeToken();
refresh();
