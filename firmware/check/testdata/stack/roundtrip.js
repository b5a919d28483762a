// Plays a meter's stack and a network server with lora-packet, which knows nothing of Reweave.
// Each line has an uplink with the payload that the C code made. It prints the frame that the stack sends, and what
// the server's codec makes of the frame that Reweave wrote out, or null if the server refuses that.
const lora = require("lora-packet");
const vm = require("vm");

const hex = (text) => Buffer.from(text, "hex");
const source = require("fs").readFileSync(process.argv[2], "utf8");

require("readline").createInterface({ input: process.stdin }).on("line", (line) => {
  const u = JSON.parse(line);
  const low = Buffer.alloc(2), high = Buffer.alloc(2);
  low.writeUInt16BE(u.FCnt & 0xffff);
  high.writeUInt16LE(u.FCnt >>> 16);
  const sent = lora.fromFields({
    MType: u.Confirmed ? "Confirmed Data Up" : "Unconfirmed Data Up",
    DevAddr: hex(u.Addr), FCtrl: { ADR: true }, FCnt: low, FOpts: hex(""), FPort: u.Port, payload: hex(u.Payload),
  }, hex(u.AppSKey), hex(u.NwkSKey), undefined, high);

  const heard = lora.fromWire(hex(u.Written));
  let decoded = null;
  if (lora.verifyMIC(heard, hex(u.NwkSKey), undefined, high)) {
    const codec = vm.createContext({});
    vm.runInContext(source, codec);
    codec.READING_BYTES = { [u.Port]: [u.ReadingBytes] };
    decoded = codec.decodeUplink({ fPort: heard.getFPort(), bytes: [...lora.decrypt(heard, hex(u.AppSKey), hex(u.NwkSKey), high)] }).data.reading;
  }
  console.log(JSON.stringify({ Sent: sent.getPHYPayload().toString("hex"), Decoded: decoded }));
});
