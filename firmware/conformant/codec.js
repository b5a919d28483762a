// Strips the conformant profile's tag in ChirpStack 4 or The Things Stack. This is ECMAScript 5, which both run.
//
// Rename your codec's decodeUplink to decodeReading, and paste this after it.
// Without a decodeReading, the result has the reading's bytes in hex.

// For each port, the lengths of the readings that are registered with Reweave. Other uplinks pass as they are,
// and so do readings from firmware that sends no tag yet.
var READING_BYTES = { 1: [40] };

var TAG_BYTES = 8;

function decodeUplink(input) {
  var stripped = {};
  for (var key in input) stripped[key] = input[key];
  stripped.bytes = Array.prototype.slice.call(input.bytes);
  if ((READING_BYTES[input.fPort] || []).indexOf(stripped.bytes.length - TAG_BYTES) >= 0) {
    stripped.bytes = stripped.bytes.slice(TAG_BYTES);
  }
  if (typeof decodeReading === "function") return decodeReading(stripped);
  var hex = stripped.bytes.map(function (b) { return (256 + b).toString(16).slice(1); });
  return { data: { reading: hex.join("") } };
}
