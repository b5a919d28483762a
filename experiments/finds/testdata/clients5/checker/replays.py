"""Shares, standbys and replays run together, towards receivers that fail in every way, while nodes and forwarders are killed, paused and cut off
and shards are split. In the end every target must have every reading. SEED chooses the faults, and SECONDS_ how long they last.
NODES may name another release's program for the nodes."""
from more import *


class Arrivals(list):
    """A network server's frames, each with its time and the port that it came from."""

    def append(self, frame):
        super().append((*frame, round(time.time() % 1000, 2), sys._getframe(1).f_locals["sender"][1]))


def test(rig):
    seed, seconds = int(os.environ.get("SEED", 1)), int(os.environ.get("SECONDS_", 120))
    chance, flaky = random.Random(seed), [True]
    program, rig.binary = rig.binary, os.environ.get("NODES", rig.binary)
    rig.cluster(meters=600, shards=4)
    rig.forward = lambda name, *args: rig.spawn(name, program, "forward", *args, "--credential", "consumer-ops.pem")
    db, kafka, broker, plain, discarding, server = Postgres(rig), Brokers(rig), Mosquitto(rig), Receiver(rig), Receiver(rig), OrderlyServer(rig)

    server.frames = Arrivals()

    def moody(receiver):
        def answer(batch):
            if not flaky[0] or not batch or random.random() > 0.01:
                return 200
            mood = random.choice("stored lost hang-up slow 429 413 400".split())
            if mood in ("stored", "hang-up"):
                receiver.events += batch
            if mood == "hang-up":
                raise OSError()
            time.sleep(random.uniform(0, 3) * (mood == "slow"))
            return {"stored": 502, "lost": 500, "slow": 200, "413": 413 if len(batch) > 40 else 200}.get(mood) or int(mood)
        receiver.answer = answer

    moody(plain), moody(discarding)
    targets = {"http": ["http", plain.url], "discards": ["http", discarding.url, "--discards-repeats"], "mqtt": ["mqtt", broker.url],
               "server": ["network-server", server.address, "--gateway-rate", "2000"], "postgres": ["postgres", db.url], "kafka": ["kafka", *kafka.addresses]}
    targets = {name: targets[name] for name in os.environ.get("TARGETS", " ".join(targets)).split()}
    commands = {}
    for name, command in targets.items():
        rig.ok("consumers", "register", "ops/" + name)
        command += ["--name", "ops/" + name]
        for share in ["1/2", "2/2"] if name != "kafka" else [""]:
            for twin in "ab":
                commands[name + "-" + share[:1] + twin] = command + ["--standby"] + ["--share", share] * bool(share)
    groups = {name: 5001 + n for n, name in enumerate(commands)}
    start = lambda name: rig.spawn(name, program, "forward", *commands[name], "--credential", "consumer-ops.pem", group=groups[name])
    running, replays, exits, faults = {name: start(name) for name in commands}, [], [], collections.Counter()
    time.sleep(10)
    replayed = [name for name in ("http", "mqtt", "server") if name in targets]
    total, began = rig.send(rounds=seconds // 3, Rate=200, wait=False), time.time()
    while time.time() < began + seconds:
        fault = chance.choice("kill-node pause-node two-nodes kill kill term term pause cut cut-node replay replay".split() + ["split"] * (faults["split"] < 4))
        n, some, faults[fault] = chance.randint(1, 3), chance.sample(list(running), len(running) // 3), faults[fault] + 1
        print("%5.1f %s %d %s" % (time.time() % 1000, fault, n, some), file=open(rig.path("faults.log"), "a"))
        if fault in ("kill-node", "two-nodes"):
            down = [n] + [n % 3 + 1] * (fault == "two-nodes")
            [(rig.nodes[k].kill(), rig.nodes[k].wait()) for k in down], time.sleep(chance.uniform(1, 7)), [rig.node(k) for k in down]
        elif fault in ("pause-node", "pause"):
            paused = [rig.nodes[n]] if fault == "pause-node" else [running[name] for name in some]
            [p.send_signal(signal.SIGSTOP) for p in paused], time.sleep(chance.uniform(1, 7)), [p.send_signal(signal.SIGCONT) for p in paused]
        elif fault in ("kill", "term"):
            for name in some:
                if running[name].poll() is not None:
                    exits.append((name, running[name].returncode))
                running[name].send_signal(signal.SIGKILL if fault == "kill" else signal.SIGTERM)
                running[name] = start(name)
        elif fault in ("cut", "cut-node"):
            only = " tcp dport " + rig.addresses[n - 1].split(":")[1] if fault == "cut-node" else ""
            mend = cut(rig, *["meta skgid %d%s" % (groups[name], only) for name in some])
            time.sleep(chance.uniform(1, 7)), mend()
        elif fault == "replay":
            [p.kill() for p in replays]
            replays = [rig.forward("replay-" + name, *targets[name], "--replay") for name in replayed]
        else:
            rig.spawn("split", rig.binary, "cluster", "split", str(faults[fault] - 1))
        time.sleep(chance.uniform(0.2, 2))
    flaky[0] = False
    rig.sent()
    need(until(lambda: len(rig.readings()) == total, 40, 1), "the feed lacks readings")
    exits += [(name, p.returncode) for name, p in running.items() if p.poll() is not None]
    stuck = [name for name in targets if not until(lambda: (rig.consumer("ops/" + name) or [1])[0] == 0, 60, 1)]
    time.sleep(3)
    [p.kill() for p in replays]
    feed = {(r["shard"], r["offset"]): (meter_of(r["dev_eui"]), r["fcnt"]) for r in rig.readings()}
    rank = {reading: n for n, reading in enumerate(feed.values())}  # a station may bring a meter's frames out of order
    doubted = {name: {feed[s, o] for s, a, b in rig.doubts("ops/" + name) for o in range(a, b)} for name in targets}
    for name in {"http", "mqtt"} & set(targets):
        if rig.forward("replay-" + name, *targets[name], "--replay").wait() or rig.doubts("ops/" + name):
            stuck.append("replay of " + name)
    got = {"http": plain.events, "discards": discarding.events, "mqtt": broker.messages(), "server": [(*r, False) for r in server.taken | doubted.get("server", set())],
           "postgres": [(*map(int, row.strip().split("#")), False) for row in db.query("SELECT encode(payload, 'escape') FROM reweave_readings").splitlines()],
           "kafka": [(*map(int, base64.b64decode(v["payload"]).split(b"#")), False) for v in (kafka.values() if "kafka" in targets else [])]}
    wrong = bool(stuck or exits)
    for name in targets:
        events = got[name]
        live = list(dict.fromkeys(e[:2] for e in events)) if name == "discards" else [e[:2] for e in events if not e[2]]
        latest, late = {}, []
        for meter, fcnt in live * (name not in ("postgres", "server")):
            late, latest[meter] = late + [(meter, fcnt)] * (rank[meter, fcnt] < latest.get(meter, -1)), max(rank[meter, fcnt], latest.get(meter, -1))
        lost, twice = sorted(set(feed.values()) - {e[:2] for e in events}), len(live) - len(set(live))
        print("  %s: %d events, %d in doubt at the end, %d lost %s, %d twice, %d out of order %s" % (name, len(events), len(doubted[name]), len(lost), lost[:5], twice, len(late), late[:5]))
        for meter, fcnt in lost[:5] * (name == "server"):
            print("    the server's frames around it:", [f for f in server.frames if f[0] == meter and abs(f[1] - fcnt) <= 3])
        wrong = wrong or lost or twice or name == "discards" and doubted[name] or name in ("kafka", "mqtt") and late
    return wrong, "seed %d, %d readings in %d shards, faults %s, stuck %s, exits %s" % (seed, total, len({s for s, _ in feed}), dict(faults), stuck, exits)


main(test, 600)
