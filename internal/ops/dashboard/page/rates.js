// The four rates, each with its last minutes on a scale of its own.

import { $, surface } from "./draw.js";
import { count, percent } from "./numbers.js";

const smoothOver = 3; // points
const gapMs = 6000; // a longer silence breaks the line

export function showRates(history, totals) {
  const unrecoverable = totals.reports_unrecoverable ?? {};
  const notes = {
    clean: `${count(totals.readings_clean)} in all`,
    recovered: `${count(totals.readings_recovered)} in all, rebuilt from damaged copies`,
    unrecoverable: `${count(unrecoverable.too_damaged ?? 0)} in all; ${count(unrecoverable.noise ?? 0)} more looked like noise`,
    airtime_saved: "against plain frames, with a retry for each recovery",
  };
  for (const [key, note] of Object.entries(notes)) {
    const format = key === "airtime_saved" ? (share) => percent(share, 1) : count;
    const recent = history.slice(-smoothOver);
    $(`#${key} b`).textContent = recent.length ? format(recent.reduce((sum, p) => sum + p[key], 0) / recent.length) : "–";
    $(`#${key} .note`).textContent = note;
    chart($(`#${key} canvas`), history.map((p) => [p.unix_ms, p[key]]), format);
  }
}

function chart(canvas, points, format) {
  const { pen, width, height } = surface(canvas);
  if (points.length < 2) return;
  const values = points.map(([, value]) => value);
  const low = Math.min(0, ...values), high = Math.max(0, ...values);
  const end = points.at(-1)[0], span = Math.max(end - points[0][0], 10_000);
  const x = (ms) => width * (1 - (end - ms) / span);
  const y = (value) => height - 16 - ((height - 19) * (value - low)) / (high - low || 1);

  const runs = [];
  points.forEach((p, i) => (i && p[0] - points[i - 1][0] < gapMs ? runs.at(-1).push(p) : runs.push([p])));
  pen.strokeStyle = pen.fillStyle = getComputedStyle(canvas).color;
  pen.lineWidth = 1.75;
  pen.lineJoin = "round";
  for (const run of runs) {
    pen.beginPath();
    for (const [ms, value] of run) pen.lineTo(x(ms), y(value));
    pen.globalAlpha = 1;
    pen.stroke();
    pen.lineTo(x(run.at(-1)[0]), y(0));
    pen.lineTo(x(run[0][0]), y(0));
    pen.globalAlpha = 0.13;
    pen.fill();
  }
  pen.globalAlpha = 1;
  pen.fillStyle = getComputedStyle(canvas.previousElementSibling).color;
  pen.fillText(`last ${Math.round(span / 1000)} s`, 0, height - 2);
  pen.textAlign = "right";
  pen.fillText(`${format(low)} to ${format(high)}`, width, height - 2);
}
