// The report: delivered, rescued and lost readings by day, type and station.

import { $, element, link, table } from "./draw.js";
import { count, percent, when } from "./numbers.js";
import { follow, keepAnswer } from "./route.js";

const listed = 400; // rows of a table; the export has all

follow($("#report"), ["period", "period_end"], (wanted, signal) => keepAnswer($("#accounts"), "report", wanted, signal, describe));

function describe(report) {
  const division = (by, rows, name = (text) => text) => element("div", "scroll",
    table([by, "Rescued", "Lost", "Delivered", "Airtime saved"], rows.slice(0, listed).map((r) =>
      [r.name ? name(r.name) : "none", count(r.rescued), count(r.lost), count(r.delivered), percent(r.airtime_saved_share, 1)])),
    element("p", "note", rows.length > listed ? `The first ${listed} of ${count(rows.length)}.` : ""));
  return [
    element("p", "", element("b", "", `${count(report.rescued)} rescued, ${count(report.lost)} lost, ${count(report.delivered)} delivered`),
      ` since ${report.since ?? "the cluster was made"}${report.until ? ` until ${report.until}` : ""}, as of ${when(Date.now())}.`,
      report.silent_meters ? ` Meters with no reading yesterday or today: ${count(report.silent_meters)}.` : ""),
    element("div", "divisions", division("Day", report.days.toReversed()), division("Type", report.types),
      division(report.stations_since === report.since ? "Station" : `Station, since ${report.stations_since}`, report.stations,
        (station) => link({ station }, "mono", station))),
  ];
}
