// The packet view: each copy's chunks and marks, over the frame that was sent.

import { $, element, fill } from "./draw.js";
import { plural } from "./numbers.js";

const solvedMark = "*";
const predictedMark = "~";
const tones = 6;
let chosen = false; // whether a packet is on show, which then stays until another is asked for

const pairs = (hex) => hex?.match(/../g) ?? [];
const tone = (label) => `copy${(label.charCodeAt(0) - 65) % tones}`;
const count = (packet, mark) => [...(packet.origins ?? "")].filter((origin) => origin === mark).length;
const supplied = (packet) => (packet.expected_payload ? `${count(packet, predictedMark)} from history, ` : "") + `${count(packet, solvedMark)} solved`;

// showRecoveries lists the latest recoveries. The list holds still under the
// pointer and the keyboard's focus, so that a button can be hit.
export function showRecoveries(packets, explain) {
  if (!chosen && packets.length) {
    const sources = (p) => new Set(p.origins).size;
    const richest = packets.reduce((best, p) => (sources(p) > sources(best) ? p : best));
    showStory({ summary: [], packets: [richest] });
  }
  if ($("#recent").matches(":hover, :has(:focus-visible)")) return;
  $("#recent").replaceChildren(...packets.map((p) => {
    const button = element("button", "", element("div", "mono", p.dev_eui),
      element("div", "quiet", `${plural(p.copies.length, "copy", "copies")}, ${supplied(p)}`));
    button.addEventListener("click", () => explain(p.dev_eui, p.fcnt, p));
    return button;
  }));
}

export function showStory({ summary, packets }) {
  chosen = true;
  fill($("#story"), ...summary.map((sentence) => element("p", "", sentence)), ...packets.flatMap(describe));
}

function describe(packet) {
  const sent = pairs(packet.sent);
  const origins = packet.origins ?? "";
  const length = Math.max(sent.length, ...packet.copies.map((c) => c.frame.length / 2));
  const ends = [...(packet.copies.find((c) => c.chunk_ends)?.chunk_ends ?? [])];
  const chunked = ends.length > 0;
  if ((ends.at(-1) ?? 0) < length) ends.push(length);

  const row = (className, who, marks, cell) => element("div", `row ${className}`, element("div", "who", ...who),
    ...ends.map((end, k) => {
      const start = ends[k - 1] ?? 0;
      const chunk = element("div", chunked && (marks >>> k) & 1 ? "chunk marked" : "chunk",
        ...Array.from({ length: end - start }, (_, i) => cell(start + i)));
      chunk.style.flexGrow = end - start;
      return chunk;
    }));

  const rows = packet.copies.map((copy) => {
    const heard = pairs(copy.frame);
    const unused = sent.length ? "not needed" : copy.verdict?.replace("unrecoverable: ", "");
    const about = `${copy.rssi_dbm} dBm, ${copy.used ? `SNR ${copy.snr_db}` : unused}`;
    const who = [element("b", "", copy.label), element("span", "mono", copy.station), element("span", "quiet", about)];
    return row(tone(copy.label), who, copy.marks, (i) => {
      const wrong = heard[i] && sent[i] && heard[i] !== sent[i];
      return element("span", wrong ? "byte wrong" : origins[i] === copy.label ? "byte taken" : "byte", heard[i] ?? "\u00a0");
    });
  });
  if (sent.length) {
    const who = [element("b", "healthy", "="), element("span", "", origins ? "Rebuilt frame" : "Frame as sent"),
      element("span", "quiet", "verified by its tag")];
    rows.push(row("sent", who, 0, (i) => {
      if (!origins[i]) return element("span", "byte", sent[i] ?? "\u00a0");
      const className = { [solvedMark]: "byte solved", [predictedMark]: "byte predicted" }[origins[i]] ?? `byte taken ${tone(origins[i])}`;
      return element("span", className, sent[i], element("small", "", origins[i]));
    }));
  }
  const frames = element("div", "frames", ...rows);
  frames.style.setProperty("--bytes", length);

  const key = (className, text) => element("span", "", element("i", `key ${className}`), text);
  const facts = [packet.outcome !== "undelivered" && `counter ${packet.fcnt}`, packet.outcome, packet.profile, new Date(packet.time).toLocaleString(),
    packet.omitted && `${packet.omitted} more copies`];
  return [
    element("p", "quiet", "Meter ", element("span", "mono", packet.dev_eui), " · " + facts.filter(Boolean).join(" · ")),
    frames,
    element("p", "legend", key("marked", "chunk that the station marked suspect"),
      ...(sent.length ? [key("wrong", "damaged byte")] : []),
      ...(origins ? [key("taken copy0", "taken from the copy with that letter"), key("solved", "wrong in every copy used: solved from the checks")] : []),
      ...(packet.expected_payload ? [key("predicted", "wrong in every copy used: given by the meter's history")] : []),
      ...(packet.payload ? [element("span", "", "Payload ", element("span", "mono", packet.payload))] : [])),
  ];
}
