// One meter's sessions, readings, gaps and failed copies.

import { $, element, fill, link, table, tagsOf } from "./draw.js";
import { count, plural, when } from "./numbers.js";
import { follow, showAnswer } from "./route.js";

follow($("#meter"), ["meter", "since", "until"], (wanted, signal) => (wanted.meter ?
  showAnswer($("#history"), "history", wanted, signal, (history) => describe(history, wanted)) :
  fill($("#history"), element("p", "quiet", "Give a meter's EUI or external id, or choose one above."))));

function describe(history, wanted) {
  const several = history.sessions.length > 1; // each counts from 0
  const row = (e) => {
    const outcome = e.outcome?.replaceAll("_", " ");
    const counters = e.missing > 1 ? `${e.fcnt}–${e.fcnt + e.missing - 1}` : `${e.fcnt}`;
    return [when(e.time, e.time_uncertain), e.session ? link({ eui: history.dev_eui, fcnt: e.fcnt, session: e.session }, "mono", counters) : "–",
      element("span", e.kind, { gap: e.missing ? `${count(e.missing)} ${outcome ?? "lost"}` : "any readings are forgotten", overdue: `${count(e.missing ?? 0)} overdue, with no counter used`, failed_copy: `failed copy: ${outcome}` }[e.kind] ?? outcome),
      element("span", "", ...(e.heard ?? []).flatMap((h) => [link({ station: h.station }, "mono", h.station), ` ${h.rssi_dbm} dBm `])),
      ...(several ? [element("span", "mono", e.session ?? "–")] : [])];
  };
  const period = [history.since && `since ${when(history.since)}`, history.until && `until ${when(history.until)}`].filter(Boolean).join(" ");
  const earlier = history.earlier_until ? [element("p", "", link({ ...wanted, until: new Date(history.earlier_until).toISOString() }, "", "Show earlier events"))] : [];
  const overdue = history.overdue ? `${count(history.overdue)} overdue, ` : "", byThen = history.until ? "by then " : "";
  const forgotten = history.forgotten ? `${count(history.forgotten)} forgotten, ` : "";
  const counts = `${count(history.delivered)} delivered, ${count(history.lost)} lost, ${forgotten}${overdue}${plural(history.failed_copies, "failed copy", "failed copies")}`;
  return [
    ...(history.external_id ? [element("p", "", "Meter ", element("span", "mono", history.dev_eui), " has the external id ", element("span", "mono", history.external_id), ".")] : []),
    ...(history.tags ? [element("p", "", `Its tags are ${tagsOf(history)}.`)] : []),
    element("p", "", history.at_least ? "At least " : "", element("b", "", counts),
      ` ${period || "in all that is kept"}. `,
      history.last_reading ? `Its last reading ${byThen}was at ${when(history.last_reading)}.` : `No reading of it ${byThen}is kept.`),
    ...history.notes.map((note) => element("p", "note", note)),
    element("div", "scroll", table(["Session", "Address", "Profile", "Type", "Next counter", "State"], history.sessions.map((s) => [
      element("span", "mono", s.session), element("span", "mono", s.dev_addr), s.profile, s.type || "–", `${s.next_fcnt}`,
      s.state + (s.counter_reset ? ", and its counter was reset" : "")]))),
    element("div", "scroll", table(["Time", "Counter", "What", "Heard by", ...(several ? ["Session"] : [])], history.events.toReversed().map(row))),
    ...earlier,
  ];
}
