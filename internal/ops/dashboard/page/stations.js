// The stations, on the map and in a list that can be searched and ranked.

import { $, element, fill, fillUnlessInUse, link, table } from "./draw.js";
import { showMap } from "./map.js";
import { count, percent, when } from "./numbers.js";
import { follow, go } from "./route.js";

const listed = 50;
// A station that has stopped keeps the damage of its last copies, which says nothing of now.
const hasStopped = (s) => !s.up || s.seen < newest - 30;
const ranks = {
  damaged: (a, b) => hasStopped(a) - hasStopped(b) || b.damaged - a.damaged || b.copies - a.copies,
  silent: (a, b) => a.seen - b.seen,
  busy: (a, b) => b.rate - a.rate,
};
const search = $("[name=station]"), rank = $("[name=rank]");
let stations = [], newest = 0;

export function showStations(latest, put = fillUnlessInUse) {
  stations = latest;
  newest = stations.reduce((seen, s) => Math.max(seen, s.seen), 0);
  const sought = search.value.toLowerCase().replace(/[\s:-]/g, "");
  const found = stations.filter((s) => s.eui.includes(sought)).sort(ranks[rank.value]);
  showMap(stations, found.length === 1 ? found[0].eui : "");
  const rows = found.slice(0, listed).map((s) => [link({ station: s.eui }, "mono", s.eui),
    s.copies ? `${percent(s.damaged)} of ${count(s.copies)}` : "–", count(s.rate),
    (s.seen ? when(s.seen * 1000) : "never") + (s.up ? "" : ", not connected")]);
  put($("#stations"), ...(rows.length ? [table(["Station", "Damaged copies", "Reports/s", "Last report"], rows)] : []),
    element("p", "note", !stations.length ? "No station has reported yet." : !rows.length ? "No such station." :
      found.length > listed ? `The first ${listed} of ${count(found.length)}.` : ""));
}

follow($("#map"), ["station"], () => showStations(stations, fill));
search.addEventListener("input", () => go({ station: search.value }, { replace: true }));
rank.addEventListener("change", () => showStations(stations, fill));
