// The station map. It is a canvas, since a large network has 18,000 dots.

import { $, element, surface } from "./draw.js";
import { count, percent, plural } from "./numbers.js";
import { go } from "./route.js";

const ramp = ["#3f6a9c", "#6f8fae", "#d9c069", "#ffa93a", "#ff7433", "#ff4040"];
const stormFrom = 3; // the first step of the ramp that counts as heavy damage
const leastCopies = 3; // fewer prove no heavy damage
const margin = 18;
const kmADegree = 111.2;

const canvas = $("#map canvas");
let dots = [];

export function showMap(stations, chosen) {
  const live = stations.filter((s) => s.up);
  // Noise sets a floor that differs from network to network, so the scale starts
  // above the quieter stations. The cap keeps a storm over all of them red.
  const calm = Math.min(0.4, Math.max(0.2, (live[Math.floor(live.length / 4)]?.damaged ?? 0) + 0.12));
  const hot = calm + 0.25;
  const step = (s) => Math.max(0, Math.min(s.copies < leastCopies ? stormFrom - 1 : ramp.length - 1, Math.ceil(((s.damaged - calm) / (hot - calm)) * (ramp.length - 2))));
  const stormy = live.filter((s) => step(s) >= stormFrom).length;

  $("#map-summary").textContent = `${count(live.length)} of ${count(stations.length)} connected` +
    (stormy ? `, ${count(stormy)} with heavy damage` : "");
  $("#map-summary").classList.toggle("storm", stormy > 0);
  $("#map-calm").textContent = percent(calm);
  $("#map-hot").textContent = percent(hot);
  $("#map-scale").style.background = `linear-gradient(90deg, ${ramp})`;

  const { pen, width, height } = surface(canvas);
  const placed = stations.filter((s) => s.at);
  dots = placed.length ? project(placed, pen, width, height) : grid(stations, width, height);
  const missing = stations.length - dots.length;
  $("#map-note").textContent = stations.length && !placed.length ? "No station gives its position, so they are in rows." :
    missing ? `${plural(missing, "station")} with no position, or far from the rest` : "";

  const radius = Math.max(1.3, Math.min(6, 0.23 * Math.sqrt((width * height) / dots.length)));
  const byStep = Map.groupBy(dots, (dot) => (dot.station.up ? step(dot.station) : "absent"));
  const trace = (key, r) => {
    pen.beginPath();
    for (const { x, y } of byStep.get(key) ?? []) {
      pen.moveTo(x + r, y);
      pen.arc(x, y, r, 0, 2 * Math.PI);
    }
  };
  // Neighbours' halos merge, so that a storm reads as one shape.
  pen.fillStyle = ramp.at(-1) + "24";
  for (let i = stormFrom; i < ramp.length; i++) {
    trace(i, Math.max(12, radius * 4));
    pen.fill();
  }
  ramp.forEach((colour, i) => {
    pen.fillStyle = colour;
    trace(i, i >= stormFrom ? radius * 1.25 : radius);
    pen.fill();
  });
  pen.strokeStyle = "#c3ccd8";
  trace("absent", radius);
  pen.stroke();
  const ringed = dots.find((dot) => dot.station.eui === chosen);
  if (!ringed) return;
  Object.assign(pen, { strokeStyle: "#fff", lineWidth: 2 }).beginPath();
  pen.arc(ringed.x, ringed.y, radius + 7, 0, 2 * Math.PI);
  pen.stroke();
}

// project fits the stations to the canvas, and draws a scale bar. The bounds
// leave out far strays, so that one wrong position cannot shrink all the rest.
function project(stations, pen, width, height) {
  const [south, north] = bounds(stations.map((s) => s.at[0]));
  const [west, east] = bounds(stations.map((s) => s.at[1]));
  const narrowing = Math.cos(((south + north) / 2) * (Math.PI / 180));
  const pixelsADegree = Math.min((width - 2 * margin) / Math.max((east - west) * narrowing, 0.02),
    (height - 2 * margin) / Math.max(north - south, 0.02));

  const km = 10 ** Math.floor(Math.log10(((width / 5) * kmADegree) / pixelsADegree));
  pen.fillStyle = "#8d9bad";
  pen.fillRect(12, height - 12, (km / kmADegree) * pixelsADegree, 2);
  pen.fillText(`${count(km)} km`, 12, height - 17);
  return stations.map((station) => ({
    station,
    x: width / 2 + (station.at[1] - (west + east) / 2) * narrowing * pixelsADegree,
    y: height / 2 - (station.at[0] - (south + north) / 2) * pixelsADegree,
  })).filter(({ x, y }) => x >= 0 && x <= width && y >= 0 && y <= height);
}

function bounds(values) {
  const sorted = Float64Array.from(values).sort();
  const trim = Math.floor(sorted.length / 50);
  const low = sorted[trim], high = sorted.at(-1 - trim);
  const near = sorted.filter((v) => v >= low - (high - low) && v <= high + (high - low));
  return [near[0], near.at(-1)];
}

function grid(stations, width, height) {
  const columns = Math.min(stations.length, Math.ceil(Math.sqrt((stations.length * width) / height)));
  const rows = Math.ceil(stations.length / columns);
  return stations.toSorted((a, b) => (a.eui < b.eui ? -1 : 1)).map((station, i) => ({
    station,
    x: (width * ((i % columns) + 0.5)) / columns,
    y: (height * (Math.floor(i / columns) + 0.5)) / rows,
  }));
}

function stationAt({ offsetX, offsetY }) {
  let nearest, reach = 22; // half a fingertip
  for (const dot of dots) {
    const distance = Math.hypot(dot.x - offsetX, dot.y - offsetY);
    if (distance <= reach) [nearest, reach] = [dot.station, distance];
  }
  return nearest;
}

canvas.addEventListener("click", (event) => go({ station: stationAt(event)?.eui ?? "" }));
canvas.addEventListener("pointermove", (event) => {
  const nearest = stationAt(event);
  $("#map-tip").hidden = !nearest;
  if (!nearest) return;
  $("#map-tip").replaceChildren(element("div", "mono", nearest.eui),
    nearest.up ? `${count(nearest.rate)} reports a second, ${percent(nearest.damaged)} damaged` : "not connected");
});
canvas.addEventListener("pointerleave", () => ($("#map-tip").hidden = true));
