"""No bug is known here. Forwarders, their standbys, two kinds of tail and Go stations run under load while credentials end and are renewed.
MODE is timely (all are renewed before their end), clients or nodes (those are renewed 20 s after it), or revoke (renewed, and the old one revoked, again and again)."""
from brief import *

NODES = ["c/node%d/credential.pem" % n for n in (1, 2, 3)]
CLIENTS = ["consumer-ops.pem"] + ["station-%s.pem" % g for g in GATEWAYS]


def test(rig):
    mode = os.environ.get("MODE", "timely")
    shorten(rig, 0)
    rig.cluster(meters=3000, shards=4)
    db, broker, receiver, server = Postgres(rig), secure_broker(rig, *certificate(rig, "server")), Receiver(rig), OrderlyServer(rig)
    short = {"timely": NODES + CLIENTS, "clients": CLIENTS, "nodes": NODES, "revoke": []}[mode]
    end = shorten(rig, 40, *short)
    for n in 1, 2, 3:
        rig.nodes[n].terminate(), rig.nodes[n].wait(), rig.node(n), time.sleep(2)  # status would warn of the credentials
    commands = {"postgres": [db.url], "mqtt": ["mqtts://rw@127.0.0.1:%d" % broker.secure, "--ca", rig.path("ca.crt")], "http": [receiver.url], "network-server": [server.address, "--gateway-rate", "1000"]}
    for kind in [*commands, "tail"]:
        rig.ok("consumers", "register", "ops/" + kind)
    running = {kind + n: rig.forward(kind + n, kind, *commands[kind], "--standby") for kind in commands for n in ("1", "2")}
    for name, flags in ("cursors", ["--cursors", "place.json"]), ("subscription", ["--subscription", "ops/tail"]):
        running[name] = rig.spawn(name, rig.binary, "tail", *flags, "--credential", "consumer-ops.pem", stdout=open(rig.path(name + ".jsonl"), "a"))
    for kind in commands:
        need(until(lambda: "forwarding" in rig.log(kind + "1") + rig.log(kind + "2"), 30), kind + " did not start")
    total = rig.send(rounds=5, Rate=200, wait=False)
    need(time.time() < end - 3, "the start took too long")
    if mode == "revoke":
        for _ in range(int(os.environ.get("TIMES", 25))):
            old = serial(rig, CLIENTS[0])
            rig.ok("credential", "renew", CLIENTS[0]), rig.ok("credential", "revoke", "--serial", old), time.sleep(random.uniform(0.5, 2.5))
    elif mode == "timely":
        rig.ok("credential", "renew", *short)
    else:
        time.sleep(end + 20 - time.time()), rig.ok("credential", "renew", "--offline", *short)
    rig.sent()
    need(until(lambda: len(rig.readings()) == total, 30, 1), "the feed lacks readings")
    exits = {name: p.returncode for name, p in running.items() if p.poll() is not None}
    stuck = [kind for kind in [*commands, "tail"] if not until(lambda: rig.consumer("ops/" + kind)[0] == 0, 15, 1)]
    time.sleep(2)
    for name in running:
        rig.show(name, 8)
    feed = {(r["shard"], r["offset"]): (meter_of(r["dev_eui"]), r["fcnt"]) for r in rig.readings()}
    printed = lambda name: [(meter_of(r["dev_eui"]), r["fcnt"]) for r in map(json.loads, open(rig.path(name + ".jsonl")))]
    got = {"postgres": [tuple(map(int, row.strip().split("#"))) for row in db.query("SELECT encode(payload, 'escape') FROM reweave_readings").splitlines()],
           "mqtt": [m[:2] for m in broker.messages()], "http": receiver.readings(), "network-server": server.frames, "tail": printed("subscription"), "cursors": printed("cursors")}
    wrong = bool(stuck or exits)
    for kind, readings in got.items():
        doubted = {feed[s, o] for s, a, b in (rig.doubts("ops/" + kind) if kind != "cursors" else []) for o in range(a, b)}
        lost, twice = len(set(feed.values()) - set(readings) - doubted), len(readings) - len(set(readings))
        print("  %s: %d readings, %d in doubt, %d missing, %d twice" % (kind, len(readings), len(doubted), lost, twice))
        wrong = wrong or lost or twice
    return wrong, "%s: %d readings, stuck %s, exits %s" % (mode, total, stuck, exits)


main(test, 400)
