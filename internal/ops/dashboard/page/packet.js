// The packet view: each copy's chunks and marks, over the frame that was sent.

import { ask, askAgain } from "./ask.js";
import { $, element, fillUnlessInUse, link, trouble } from "./draw.js";
import { plural, when } from "./numbers.js";
import { follow, go, place } from "./route.js";

const solvedMark = "*";
const predictedMark = "~";
const tones = 6;
const byteWidth = 17, letterWidth = 26; // pixels
let recent = []; // the recoveries that were last listed
let shown = { notes: [], packets: [] };

const pairs = (hex) => hex?.match(/../g) ?? [];
const tone = (label) => `copy${(label.charCodeAt(0) - 65) % tones}`;
const count = (packet, mark) => [...(packet.origins ?? "")].filter((origin) => origin === mark).length;
const supplied = (packet) => (packet.expected_payload ? `${count(packet, predictedMark)} from history, ` : "") + `${count(packet, solvedMark)} solved`;

const placeOf = (p) => ({ eui: p.dev_eui, fcnt: p.fcnt, session: p.session });

// showRecoveries lists the latest recoveries, and opens one if no packet is open or being asked for.
export function showRecoveries(packets, labels) {
  recent = packets;
  const typing = $("#lookup").matches(":focus-within") || [...new FormData($("#lookup")).values()].some(Boolean);
  if (!place().eui && !typing && packets.length) {
    const sources = (p) => new Set(p.origins).size;
    go(placeOf(packets.reduce((best, p) => (sources(p) > sources(best) ? p : best))), { replace: true });
  }
  fillUnlessInUse($("#recent"), ...packets.map((p) => link(placeOf(p), "", element("div", "mono", p.dev_eui),
    ...(labels[p.dev_eui]?.external_id ? [element("div", "mono id", labels[p.dev_eui].external_id)] : []),
    element("div", "quiet", `${plural(p.copies.length, "copy", "copies")}, ${supplied(p)}`))));
}

function show(story = shown) {
  shown = story;
  $("#story").replaceChildren(...story.notes, ...story.packets.flatMap(describe));
}

const say = (sentences) => sentences.map((sentence) => element("p", "", sentence));

// What is known of a packet is shown at once, and then all that the cluster finds.
follow($("#packets"), ["eui", "fcnt", "session"], (wanted, signal) => {
  if (!wanted.eui) return show({ notes: say(["No packet is open."]), packets: [] });
  const packets = recent.filter((p) => p.dev_eui === wanted.eui && `${p.fcnt}` === wanted.fcnt && p.session === wanted.session);
  show({ notes: say(["Searching…"]), packets });
  return explain(wanted, packets, signal);
});

// explain asks until the cluster answers, and then now and again, since the meter may be erased. Told is the last answer.
async function explain(wanted, packets, signal, told) {
  const leastPauseMs = 3000, pauseFactor = 20, mostPauseMs = 30_000, began = Date.now();
  const again = (answer) => setTimeout(() => signal.aborted || explain(wanted, packets, signal, answer),
    Math.min(Math.max(leastPauseMs, pauseFactor * (Date.now() - began)), mostPauseMs));
  if (told && document.hidden) return void again(told);
  try {
    const story = await ask("explain", wanted, signal), answer = JSON.stringify(story);
    if (story.erased) packets = [];
    again(answer);
    if (answer === told) return;
    const others = (story.other_sessions ?? []).map((session) =>
      element("p", "", link({ ...wanted, session }, "", `Show the reading with counter ${wanted.fcnt} of session ${session}`)));
    others.push(...(story.passed_in ?? []).map((session) => element("p", "", link({ ...wanted, session }, "", `Look for counter ${wanted.fcnt} in session ${session}`))));
    show(story.packets.length || !packets.length ? { notes: [...say(story.summary), ...others], packets: story.packets } : { notes: [], packets });
  } catch (error) {
    if (signal.aborted) return;
    if (told && !error.lasting) return void again(told);
    show({ notes: trouble(error), packets: error.lasting ? [] : packets });
    askAgain(error, signal, () => explain(wanted, packets, signal));
  }
}

// A session is one meter's.
$("[name=eui]").addEventListener("input", () => ($("[name=session]").value = ""));

let width = 0;
new ResizeObserver(([{ contentRect }]) => {
  if (contentRect.width === width) return;
  width = contentRect.width;
  show();
}).observe($("#packets .bar"));

// lines cuts a frame's chunks into lines that fit, and splits only a chunk that is longer than one.
function lines(ends, room) {
  const all = [];
  ends.forEach((end, chunk) => {
    for (let from = ends[chunk - 1] ?? 0; from < end; from += room) {
      const piece = { chunk, from, to: Math.min(end, from + room) };
      if (all.length && piece.to - all.at(-1)[0].from <= room) all.at(-1).push(piece);
      else all.push([piece]);
    }
  });
  return all;
}

function describe(packet) {
  const sent = pairs(packet.sent);
  const origins = packet.origins ?? "";
  const length = Math.max(sent.length, ...packet.copies.map((c) => c.frame.length / 2));
  const ends = [...(packet.copies.find((c) => c.chunk_ends)?.chunk_ends ?? [])];
  const chunked = ends.length > 0;
  const [solvedFrom, tag] = packet.profile === "plain" ? ["the header, the CRC or likely damage", "32-bit MIC"] : ["the checks", "tag"];
  if ((ends.at(-1) ?? 0) < length) ends.push(length);

  const rows = packet.copies.map((copy) => {
    const heard = pairs(copy.frame);
    return { label: copy.label, className: tone(copy.label), marks: chunked ? copy.marks : 0, cell(i) {
      const wrong = heard[i] && sent[i] && heard[i] !== sent[i];
      return element("span", wrong ? "byte wrong" : origins[i] === copy.label ? "byte taken" : "byte", heard[i] ?? "\u00a0");
    } };
  });
  const roster = packet.copies.map((copy) => {
    const unused = sent.length ? "not needed" : copy.verdict?.replace("unrecoverable: ", "");
    return element("div", `who ${tone(copy.label)}`, element("b", "letter", copy.label), link({ station: copy.station }, "mono", copy.station),
      element("span", "quiet", `${copy.rssi_dbm} dBm, ${copy.used ? `SNR ${copy.snr_db}` : unused}`));
  });
  if (sent.length) {
    roster.push(element("div", "who healthy", element("b", "letter", "="), element("span", "", origins ? "Rebuilt frame" : "Frame as sent"),
      element("span", "quiet", `verified by its ${tag}`)));
    rows.push({ label: "=", className: "sent healthy", marks: 0, cell(i) {
      if (!origins[i]) return element("span", "byte", sent[i] ?? "\u00a0");
      const className = { [solvedMark]: "byte solved", [predictedMark]: "byte predicted" }[origins[i]] ?? `byte taken ${tone(origins[i])}`;
      return element("span", className, sent[i], element("small", "", origins[i]));
    } });
  }
  const room = Math.max(4, Math.floor((width - letterWidth) / (byteWidth + 1)));
  const frames = lines(ends, room).map((pieces) => element("div", "frames", ...rows.map(({ label, className, marks, cell }) =>
    element("div", `row ${className}`, element("b", "letter", label), ...pieces.map(({ chunk, from, to }) => {
      const piece = element("div", (marks >>> chunk) & 1 ? "chunk marked" : "chunk", ...Array.from({ length: to - from }, (_, i) => cell(from + i)));
      piece.style.flexGrow = to - from;
      piece.style.maxWidth = `${(to - from) * 1.3 * byteWidth + 6}px`;
      return piece;
    })))));

  const key = (className, text) => element("span", "", element("i", `key ${className}`), text);
  const facts = [packet.outcome !== "undelivered" && `counter ${packet.fcnt}`, packet.outcome, packet.profile, when(packet.time, packet.time_uncertain),
    packet.omitted && `${packet.omitted} more copies`];
  return [
    element("p", "quiet", "Meter ", link({ meter: packet.dev_eui }, "mono", packet.dev_eui), " · " + facts.filter(Boolean).join(" · ")),
    element("div", "roster", ...roster),
    ...frames,
    element("p", "legend", ...(chunked ? [key("marked", "chunk that the station marked suspect")] : []),
      ...(sent.length ? [key("wrong", "damaged byte")] : []),
      ...(origins ? [key("taken copy0", "taken from the copy with that letter"), key("solved", `wrong in every copy used: solved from ${solvedFrom}`)] : []),
      ...(packet.expected_payload ? [key("predicted", "wrong in every copy used: given by the meter's history")] : []),
      ...(packet.no_app_s_key ? [element("span", "", "No AppSKey, so only the ciphertext ", element("span", "mono", packet.ciphertext ?? ""))] : []),
      ...(packet.payload ? [element("span", "", "Payload ", element("span", "mono", packet.payload))] : [])),
  ];
}
