// Appends every reading of a Reweave cluster to a file, exactly once, whenever it is killed. docs/scripts.md says how to run it.
//
//   node consumer.js CREDENTIAL FILE

import { X509Certificate } from "node:crypto";
import fs from "node:fs";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import grpc from "@grpc/grpc-js";
import { loadSync } from "@grpc/proto-loader";

const { UNAVAILABLE, CANCELLED, ABORTED, DEADLINE_EXCEEDED, INVALID_ARGUMENT } = grpc.status;
const eraOf = (offset) => BigInt(offset) >> 48n;

// Store makes readings and cursors durable together. To use a database, replace it with a transaction that has both.
class Store {
  constructor(file) {
    this.stateFile = `${file}.cursors`;
    this.fd = fs.openSync(file, "a");
    const saved = fs.existsSync(this.stateFile) && JSON.parse(fs.readFileSync(this.stateFile));
    const size = fs.fstatSync(this.fd).size;
    if (saved ? size < saved.bytes : size > 0) throw new Error(`${file} and ${this.stateFile} do not belong together`);
    fs.ftruncateSync(this.fd, saved ? saved.bytes : 0); // what lies beyond was never committed, and comes again
    this.cursors = saved ? saved.cursors : {};
  }

  add(lines, cursor) {
    fs.appendFileSync(this.fd, lines.map((line) => `${JSON.stringify(line)}\n`).join(""));
    this.cursors[cursor.shard] = cursor;
  }

  // commit returns the cursors that a restart would now go on from.
  commit() {
    const state = JSON.stringify({ bytes: fs.fstatSync(this.fd).size, cursors: this.cursors });
    if (state !== this.committed) {
      const sync = (fd) => (fs.fsyncSync(fd), fs.closeSync(fd));
      fs.fsyncSync(this.fd);
      const fresh = fs.openSync(`${this.stateFile}.new`, "w");
      fs.writeFileSync(fresh, state);
      sync(fresh);
      fs.renameSync(`${this.stateFile}.new`, this.stateFile);
      sync(fs.openSync(path.dirname(this.stateFile)));
      this.committed = state;
    }
    return Object.values(this.cursors);
  }
}

// Cluster finds the nodes, and repeats a call until one of them answers.
class Cluster {
  constructor(credentialFile) {
    const api = process.env.REWEAVE_API ?? fileURLToPath(new URL("../../api", import.meta.url));
    // Offsets, EUIs and histories have 64 bits, which a number would round.
    const definition = loadSync("feed.proto", { includeDirs: [api], longs: String, enums: String, defaults: true });
    const { Feed } = grpc.loadPackageDefinition(definition).reweave.v1;
    const pem = fs.readFileSync(credentialFile);
    const options = { "grpc.ssl_target_name_override": "node.reweave.invalid", "grpc.max_reconnect_backoff_ms": 1000, "grpc.max_receive_message_length": -1 };
    const stubs = new Map();
    this.feed = (address) => stubs.get(address) ?? stubs.set(address, new Feed(address, grpc.credentials.createSsl(pem, pem, pem), options)).get(address);
    this.seeds = /^servers:(.*)$/m.exec(pem)[1].match(/[^\s,]+/g);
    this.topology = { version: "0", nodes: [], shards: [], histories: [] };
  }

  addresses(ids) {
    return this.topology.nodes.filter((n) => n.state !== "NODE_STATE_REMOVED" && (!ids || ids.includes(n.id))).map((n) => n.address);
  }

  // history changes with each restore or accepted loss.
  get history() {
    return this.topology.histories.at(-1)?.name;
  }

  ask(address, method, request) {
    return new Promise((resolve, reject) =>
      this.feed(address)[method](request, { deadline: Date.now() + 3000 }, (error, answer) => (error ? reject(error) : resolve(answer))));
  }

  // refresh asks every node, so that one which has been removed cannot outvote the others. Those that come meanwhile share the answer.
  refresh() {
    const all = [...new Set([...this.seeds, ...this.addresses()])];
    return (this.refreshing ??= Promise.allSettled(all.map((address) => this.ask(address, "GetTopology", {}))).then((answers) => {
      this.refreshing = undefined;
      for (const { value } of answers) {
        if (value && BigInt(value.version) >= BigInt(this.topology.version)) this.topology = value;
      }
      if (answers.every((a) => a.reason)) passing(answers[0].reason);
    }));
  }

  // dated makes a call under a ticket, which keeps it from undoing a later one if it is held up.
  async dated(method, request) {
    for (; ; await sleep(250), await this.refresh()) {
      for (const address of this.addresses()) {
        try {
          const { ticket } = await this.ask(address, "GetConsumerTicket", {});
          return await this.ask(address, method, { ...request, ticket });
        } catch (error) {
          passing(error);
        }
      }
    }
  }
}

// passing throws an error unless another try, or another node, may mend it.
function passing(error) {
  if (![UNAVAILABLE, CANCELLED, ABORTED, DEADLINE_EXCEEDED].includes(error.code)) throw error;
}

function lineOf(reading) {
  const hex = (number) => BigInt(number).toString(16).padStart(16, "0");
  return {
    dev_eui: hex(reading.devEui), session: hex(reading.session), fcnt: reading.fcnt, fport: reading.fport,
    time: new Date(Number(reading.timeUnixMs)), recovered: reading.recovered, payload: reading.payload.toString("hex"),
    ...(reading.inDoubt && { in_doubt: true }),
    ...(reading.noAppSKey && { no_app_s_key: true, phy_payload: reading.phyPayload.toString("hex") }),
  };
}

// readFrom returns a shard's children once it has had its last batch.
async function readFrom(node, store, shard, outdated) {
  const stream = node.ReadReadings({ cursors: [store.cursors[shard]], followsSplits: true, takesInDoubt: true });
  const silence = setTimeout(() => stream.cancel(), 2000); // a healthy node sends a batch every 0.2 s
  try {
    for await (const batch of stream) {
      silence.refresh();
      if (outdated()) return;
      // After a restore, the old cursor serves until a record of the new era has come, and would survive a second restore.
      if (batch.readings.length > 0 || eraOf(batch.nextOffset) === eraOf(store.cursors[shard].offset)) {
        store.add(batch.readings.filter((r) => !r.erased && !r.relayed).map(lineOf), { shard, offset: batch.nextOffset, history: batch.history });
      }
      if (batch.children.length > 0) return batch.children;
    }
  } finally {
    clearTimeout(silence);
    stream.on("error", () => {}).cancel();
  }
}

// follow reads a shard, and after a split its children. Only that order keeps each meter's readings in theirs.
async function follow(cluster, store, shard, outdated) {
  store.cursors[shard] ??= { shard, offset: "0", history: "0" };
  for (; !outdated(); await sleep(250), await cluster.refresh()) {
    const holders = cluster.topology.shards[shard]?.nodes ?? [];
    for (const address of holders.flatMap((id) => cluster.addresses([id]))) {
      const children = await readFrom(cluster.feed(address), store, shard, outdated).catch(async (error) => {
        if (error.code === INVALID_ARGUMENT) await cluster.refresh(); // a restore may have taken the shard away
        if (error.code !== INVALID_ARGUMENT || !outdated()) passing(error);
      });
      if (children) return Promise.all(children.map((child) => follow(cluster, store, child, outdated)));
    }
  }
}

// followForEver begins again at the first shards after a restore. That may have undone a split, whose parent then has new readings.
async function followForEver(cluster, store) {
  for (;;) {
    const { history, topology } = cluster;
    const first = topology.shards.flatMap((s, shard) => (s.parent === undefined && s.state !== "SHARD_STATE_NONE" ? [shard] : []));
    await Promise.all(first.map((shard) => follow(cluster, store, shard, () => cluster.history !== history)));
  }
}

// confirmForEver also confirms after a restore, which registers the name again if the backup lacked it.
async function confirmForEver(cluster, store, name) {
  for (let confirmed; ; await sleep(500)) {
    const cursors = store.commit(), state = store.committed + cluster.history;
    if (state !== confirmed) await cluster.dated("Confirm", { name, cursors });
    confirmed = state;
  }
}

async function refreshForEver(cluster) {
  for (; ; await sleep(2000)) await cluster.refresh();
}

const [credentialFile, file] = process.argv.slice(2);
if (!file) {
  console.error("usage: node consumer.js CREDENTIAL FILE");
  process.exit(2);
}
const name = /^CN=(.*)$/m.exec(new X509Certificate(fs.readFileSync(credentialFile)).subject)[1];
const cluster = new Cluster(credentialFile), store = new Store(file);

// Once the name is registered, the cluster keeps each reading until it is confirmed. The answer says where a new consumer begins.
const { unconfirmed } = await cluster.dated("Register", { name });
await cluster.refresh();
for (const { shard, from } of Object.keys(store.cursors).length === 0 ? unconfirmed : []) {
  const history = cluster.topology.histories.findLast((h) => BigInt(h.era) <= eraOf(from));
  store.cursors[shard] = { shard, offset: from, history: history?.name ?? "0" };
}
store.commit();

await Promise.all([confirmForEver(cluster, store, name), followForEver(cluster, store), refreshForEver(cluster)]);
