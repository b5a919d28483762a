// The report: delivered, rescued and lost readings by day, type and station.

import { $, element, link, table } from "./draw.js";
import { count, percent, when } from "./numbers.js";
import { follow, keepAnswer } from "./route.js";

const listed = 400; // rows of a table; the export has all

follow($("#report"), ["period", "period_end", "battery"], (wanted, signal) => keepAnswer($("#accounts"), "report", wanted, signal, describe));

const expected = (figures) => figures.delivered + figures.missing > 0;

function describe(report) {
  const division = (by, rows, name = (text) => text) => element("div", "scroll",
    table([by, "Rescued", "Lost", "Delivered", "Missing", "Collected", "Without recovery", "Retries", "Saved", "Late answers"], rows.slice(0, listed).map((r) =>
      [r.name ? name(r.name) : "none", count(r.rescued), count(r.lost), count(r.delivered), count(r.missing),
        ...[r.collected_share, r.collected_share_without_recovery].map((share) => (expected(r) ? percent(share, 1) : "–")),
        count(r.retries_heard), count(r.retries_saved), count(r.late_answers)])),
    element("p", "note", rows.length > listed ? `The first ${listed} of ${count(rows.length)}.` : ""));
  return [
    element("p", "", element("b", "", `${count(report.rescued)} rescued, ${count(report.lost)} lost, ${count(report.delivered)} delivered`),
      ` since ${report.since ?? "the cluster was made"}${report.until ? ` until ${report.until}` : ""}, as of ${when(Date.now())}.`,
      expected(report) ? ` Of the expected readings ${percent(report.collected_share, 2)} came, and ${count(report.missing)} are missing.` : " No reading was expected.",
      report.silent_meters ? ` Silent meters: ${count(report.silent_meters)}.` : ""),
    ...report.types.filter((r) => "battery_days_gained" in r).slice(0, listed).map((r) =>
      element("p", "", `A battery of the type ${r.name || "(none)"} lasts ${r.battery_days_gained.toFixed(1)} days longer, at this rate of saved retries.`)),
    element("div", "divisions", division("Day", report.days.toReversed()), division("Type", report.types),
      division(report.stations_since === report.since ? "Station" : `Station, since ${report.stations_since}`, report.stations,
        (station) => link({ station }, "mono", station))),
  ];
}
