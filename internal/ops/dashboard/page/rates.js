// The main figures, each with its rate over the last minutes on a scale of its own.

import { $, fill, surface } from "./draw.js";
import { count, percent, plural, short } from "./numbers.js";

const smoothOver = 3; // points
const gapMs = 6000; // a longer silence breaks the line

export function showRates(history, { totals, problems }) {
  const recent = history.slice(-smoothOver);
  const lately = (key) => recent.reduce((sum, p) => sum + p[key], 0) / recent.length;
  const ofSent = (n) => `${percent(n / (totals.delivered + totals.lost || 1), 2)} of those sent`;
  const failed = Object.entries(totals.reports_unrecoverable ?? {}).filter(([reason]) => reason !== "noise").sort((a, b) => b[1] - a[1]);
  const cards = {
    clean: [totals.readings_clean, `of ${short(totals.delivered)} readings delivered: an undamaged copy came first`],
    recovered: [totals.readings_recovered, "the rest of those delivered: rebuilt from damaged copies"],
    rescued: [totals.rescued, `${ofSent(totals.rescued)}: recovered, and no clean copy ever came`],
    lost: [totals.lost, problems.some((p) => p.kind === "backlog") ?
      `gaps in meters' counters, which stations' backlogs are filling at ${count(lately("found") || 0)} a second` :
      `${ofSent(totals.lost)}: gaps in meters' counters`],
    overdue: [totals.overdue, totals.scheduled_meters || totals.overdue ? "due by meters' intervals, though no gap shows them: they were not sent, or have yet to come" :
      "no meter has an interval, so a loss shows only when its meter is heard again"],
    failed: [failed.reduce((sum, [, n]) => sum + n, 0), failed.map(([reason, n]) => `${short(n)} ${reason.replaceAll("_", " ")}`).join(", ")],
  };
  const expected = totals.delivered + totals.missing > 0;
  fill($("#collected b"), expected ? percent(totals.collected_share, 2) : "–");
  const silent = `${plural(totals.silent_meters + totals.silent_unscheduled_meters, "meter")} silent`;
  fill($("#collected .note"), (expected ? `${percent(totals.collected_share_without_recovery, 2)} without recovery. ` : "") + `${short(totals.missing)} missing, ` +
    (totals.scheduled_meters ? `the lost and overdue together. ${silent}` : `by gaps alone: no meter has an interval. ${silent}`));
  $("#partial").hidden = !totals.partial;
  for (const [key, [total, note]] of Object.entries(cards)) {
    fill($(`#${key} b`), short(total));
    fill($(`#${key} .figure span`), `${recent.length ? count(lately(key)) : "–"} a second`);
    fill($(`#${key} .note`), note);
    chart($(`#${key} canvas`), history.map((p) => [p.unix_ms, p[key]]));
  }
}

function chart(canvas, points) {
  const { pen, width, height } = surface(canvas);
  if (points.length < 2) return;
  const values = points.map(([, value]) => value);
  // A spike, as when spools drain, runs off the top, so that it does not flatten the rest.
  const usual = values.toSorted((a, b) => a - b)[Math.floor(0.9 * (values.length - 1))];
  const low = Math.min(0, ...values), high = Math.min(Math.max(0, ...values), usual > 0 ? 2 * usual : Infinity);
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
  pen.fillText(`${short(low)} to ${short(high)}`, width, height - 2);
}
