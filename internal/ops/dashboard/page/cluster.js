// The cluster's state: problems, nodes, shards, consumers and worst-served meters.

import { $, details, element, fill, fillUnlessInUse, link, prose, table, tagsOf } from "./draw.js";
import { bytes, count, plural, when } from "./numbers.js";

const risks = { safe: "data is safe", at_risk: "data at risk", losing: "losing data" };

// A phone shows no tooltip, so a shard that is tapped has its details written out.
let tapped = -1;
const showTapped = () => fill($("#shard"), $("#shards").children[tapped]?.title.replaceAll("\n", ". ") ?? "");
$("#shards").addEventListener("click", (event) => {
  tapped = [...$("#shards").children].indexOf(event.target);
  showTapped();
});

export function showHealth(health, loads) {
  const { totals } = health;
  $("#fleet").textContent = `${totals.partial ? "At least " : ""}${plural(totals.sessions, "meter session")} on ${plural(health.nodes.length, "node")}`;
  const risk = health.expected_wrong, hours = (health.risk_span_s / 3600).toFixed(1);
  $("#risk").textContent = `Expected wrong deliveries: ${risk ? risk.toExponential(1) : 0} in ${hours} hours, with a cap of 0.00095 a year`;

  fill($("#problems"), ...health.problems.map((p) => element("li", p.risk === "losing" ? "unavailable" : p.state,
    element("span", `pill ${p.risk}`, risks[p.risk]), " ", element("b", "", p.what), " ", p.data, " ", ...prose(p.do ?? ""), ...details(p.details ?? []))),
  ...(health.acknowledged ?? []).map(({ acknowledged: { until, note }, ...p }) => element("li", "quiet",
    element("span", "pill", "acknowledged"), ` ${p.what} It raises no alarm ${until ? `until ${when(until)}` : "for good"}. `, note ?? "", ...details(p.details ?? []))));

  fill($("#nodes"), table(["Node", "State", "Leads", "Acked/s", "Refused/s", "Wait", "Cores", "Memory", "Disk free"], health.nodes.map((n) => {
    const name = element("span", "", `${n.id}`);
    name.title = [n.address, n.zone, n.version].filter(Boolean).join(" · ");
    const load = loads[n.id], pace = n.pace ?? {};
    const outOf = (used, all, write) => (all ? `${write(used)} of ${write(all)}` : write(used));
    const figures = n.error ? Array(7).fill("–") : [`${n.leads} of ${n.replicas}`,
      ...(load ? [load.acked, load.refused].map(count) : Array(2).fill("–")),
      n.pace ? `${Math.round(1000 * pace.wait_s)} ms${pace.slow ? ` (${pace.slow})` : ""}` : "–",
      load ? outOf(load.cores, pace.cores_available, count) : "–",
      outOf(n.resident_bytes, pace.memory_bytes, bytes), bytes(n.disk_free_bytes)];
    return [name, element("span", `pill ${n.state}`, n.state), ...figures];
  })));
  const room = health.room_with_one_down;
  $("#room").textContent = !room ? "" : room < 1 ? "With one node down, the others may not carry the present load."
    : `With one node down, there is room for at least ${(Math.floor(10 * room) / 10).toFixed(1)} times the present load.`;

  fill($("#shards"), ...health.groups.filter((g) => !g.sealed || g.state !== "healthy").map((g) => {
    const cell = element("span", g.state, g.metadata ? "M" : `${g.leader || "!"}`);
    cell.title = [`${g.metadata ? "Metadata group" : "Shard"} ${g.id}: ${g.full ? "disks are full" : g.stalled ? "nothing commits" : g.state}`,
      ...(g.children ? [`${g.sealed ? "Split" : "Splitting"} into ${g.children.join(" and ")}`] : []),
      g.leader ? `Led by node ${g.leader}` : "No leader",
      `Placed on ${g.placed.join(", ")}; ready on ${g.ready.join(", ") || "none"}`,
      ...g.waiting.map((w) => `Node ${w.node}: ${w.for}`)].join("\n");
    return cell;
  }));
  showTapped();

  const lags = health.consumers.map((c) => `${c.name} is ${plural(c.lag_readings, "reading")} behind` +
    (c.in_doubt_readings ? `, of which ${count(c.in_doubt_readings)} in doubt` : ""));
  fill($("#consumers"), lags.length ? `Consumers: ${lags.join("; ")}.` : "No consumer is registered, so every reading is kept.");
}

// Only a shard's leader surveys its meters.
export function showMeters(meters, groups, labels) {
  const unled = groups.filter((g) => !g.metadata && !g.sealed && !g.leader).length;
  const remark = unled ? `Cannot tell for the meters of ${plural(unled, "shard")} with no leader.` : meters.length ? "" : "None so far.";
  const labelled = meters.some((m) => labels[m.dev_eui]), headings = ["Meter", "Profile", "Lost", "Rescued", ...(labelled ? ["External id", "Tags"] : [])];
  const rows = meters.map((m) => [link({ meter: m.dev_eui }, "mono", m.dev_eui), m.profile, count(m.lost), count(m.rescued),
    ...(labelled ? [labels[m.dev_eui]?.external_id ?? "", tagsOf(labels[m.dev_eui])] : [])]);
  fillUnlessInUse($("#meters"), ...(remark ? [element("p", "quiet", remark)] : []), ...(rows.length ? [table(headings, rows)] : []));
}
