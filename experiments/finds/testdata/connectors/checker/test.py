"""No bug is known here. Every forwarder, with TLS and a login, runs under load while nodes and forwarders are killed, paused and cut off, a shard is split,
and client certificates are replaced. Each target is then compared with what was sent. SEED chooses the faults, and SECONDS_ how long they last."""
from more import *


def test(rig):
    seed = int(os.environ.get("SEED", time.time())); chance = random.Random(seed); seconds = int(os.environ.get("SECONDS_", 90))
    rig.cluster(meters=1000, shards=4)
    cert, key = certificate(rig, "server")
    ca, mine = rig.path("ca.crt"), certificate(rig, "client", "rw", "")
    os.chmod(key, 0o644), shutil.copy(key, rig.path("pg.key")), os.chmod(rig.path("pg.key"), 0o600), shutil.chown(rig.path("pg.key"), "nobody")
    hba = rig.write("hba", "hostssl all fw 127.0.0.1/32 scram-sha-256 clientcert=verify-ca\nhost all rw 127.0.0.1/32 trust\n")
    db = Postgres(rig, "ssl=on", "ssl_cert_file=" + cert, "ssl_key_file=" + rig.path("pg.key"), "ssl_ca_file=" + ca, "hba_file=" + hba)
    db.query("CREATE ROLE fw LOGIN PASSWORD 'first'; GRANT ALL ON SCHEMA public TO fw")
    rig.env.update(PGPASSFILE=rig.write("pgpass", "*:*:*:fw:first\n"), REWEAVE_KAFKA_PASSWORD="invented", REWEAVE_MQTT_PASSWORD="invented")
    kafka = Brokers(rig, CERT=cert, KEY=key, PASSWORD="invented", SHUFFLE="1")
    broker, secure = Mosquitto(rig), rig.port()
    broker.stop()
    shell("mosquitto_passwd", "-b", "-c", rig.path("passwords"), "rw", "invented")
    os.chmod(rig.path("passwords"), 0o644)
    rig.write("broker.conf", "per_listener_settings true\n" + open(broker.conf).read() + "listener %d 127.0.0.1\npassword_file %s\ncafile %s\ncertfile %s\nkeyfile %s\nrequire_certificate true\n" % (secure, rig.path("passwords"), ca, cert, key))
    broker.start()
    receiver = Receiver(rig)
    proxy = Nginx(rig, receiver, "ssl_client_certificate %s; ssl_verify_client on;" % ca)
    own = ["--cert", mine[0], "--key", mine[1]]
    commands = {
        "postgres": ["postgres://fw@127.0.0.1:%d/postgres?sslmode=verify-full&sslrootcert=%s&sslcert=%s&sslkey=%s&channel_binding=require" % (db.port, ca, *mine)],
        "kafka": [*kafka.addresses, "--ca", ca, "--user", "rw"], "mqtt": ["mqtts://rw@127.0.0.1:%d" % secure, "--ca", ca, *own], "http": [*proxy.args, *own]}
    groups = {kind: 5001 + n for n, kind in enumerate([*commands, "tail"])}

    def start(kind):
        if kind == "tail":
            with open(rig.path("out.jsonl"), "a") as out:
                return rig.spawn(kind, rig.binary, "tail", "--cursors", "place.json", stdout=out, group=groups[kind])
        return rig.spawn(kind, rig.binary, "forward", kind, *commands[kind], "--credential", "consumer-ops.pem", group=groups[kind])

    for kind in commands:
        rig.ok("consumers", "register", "ops/" + kind)
    running = {kind: start(kind) for kind in groups}
    for kind in commands:
        need(until(lambda: "forwarding" in rig.log(kind), 30), "%s did not start: %s" % (kind, rig.log(kind)[-300:]))
    total, began, faults, exits = rig.send(rounds=seconds // 2, Rate=500, wait=False), time.time(), collections.Counter(), []
    while time.time() < began + seconds:
        fault = chance.choice("kill-node pause-node kill term pause cut reset renew crash-db".split() + ["split"] * (faults["split"] < 2))
        n, kind, faults[fault] = chance.randint(1, 3), chance.choice(list(running)), faults[fault] + 1
        exits += [(k, p.returncode) for k, p in running.items() if p.poll() is not None]
        running = {k: p if p.poll() is None else start(k) for k, p in running.items()}
        if fault == "kill-node":
            rig.nodes[n].kill(), rig.nodes[n].wait(), time.sleep(2), rig.node(n), rig.ready()
        elif fault in ("pause-node", "pause"):
            process = rig.nodes[n] if fault == "pause-node" else running[kind]
            process.send_signal(signal.SIGSTOP), time.sleep(chance.uniform(1, 6)), process.send_signal(signal.SIGCONT)
        elif fault in ("kill", "term"):
            running[kind].send_signal(signal.SIGKILL if fault == "kill" else signal.SIGTERM), running[kind].wait()
            running[kind] = start(kind)
        elif fault == "cut":
            mend = cut(rig, *["meta skgid %d" % group for group in chance.sample(list(groups.values()), 2)])
            time.sleep(chance.uniform(1, 6)), mend()
        elif fault == "reset":
            subprocess.run(["ss", "-K", "dport", "=", ":%d" % chance.choice([db.port, secure, proxy.port, *kafka.ports])], capture_output=True)
        elif fault == "renew":
            certificate(rig, "client", "rw", ""), db.query("ALTER ROLE fw PASSWORD 'p%d'" % faults[fault]), rig.write("pgpass", "*:*:*:fw:p%d\n" % faults[fault])
        elif fault == "crash-db":
            db.stop(), db.start()
        else:
            faults["splits done"] += rig.run("cluster", "split", str(faults[fault] - 1)).returncode == 0
        time.sleep(chance.uniform(0.3, 2))
    rig.sent()
    need(until(lambda: len(rig.readings()) == total, 20, 1), "the feed lacks readings")
    stuck = [kind for kind in commands if not until(lambda: rig.consumer("ops/" + kind)[0] == 0, 60, 1)]
    time.sleep(3)
    feed = {(r["shard"], r["offset"]): (meter_of(r["dev_eui"]), r["fcnt"]) for r in rig.readings()}
    sent, wrong = {(m, f) for m in range(1000) for f in range(total // 1000)}, bool(stuck or exits)
    lines = [json.loads(line) for line in open(rig.path("out.jsonl")) if line.endswith("}\n")]
    got = {"postgres": [tuple(map(int, row.strip().split("#"))) for row in db.query("SELECT encode(payload, 'escape') FROM reweave_readings").splitlines()],
           "kafka": [tuple(map(int, base64.b64decode(v["payload"]).split(b"#"))) for v in kafka.values()], "mqtt": [m[:2] for m in broker.messages()],
           "http": receiver.readings(), "tail": [tuple(map(int, bytes.fromhex(r["payload"]).split(b"#"))) for r in lines]}
    for kind, readings in got.items():
        doubted = {feed[s, o] for s, a, b in (rig.doubts("ops/" + kind) if kind in commands else []) for o in range(a, b)}
        latest, late = {}, 0
        for meter, fcnt in readings * (kind != "postgres"):
            late, latest[meter] = late + (fcnt < latest.get(meter, -1)), fcnt
        lost, twice = len(sent - set(readings) - doubted), len(readings) - len(set(readings))
        print("  %s: %d readings, %d in doubt, %d lost, %d twice, %d out of order" % (kind, len(readings), len(doubted), lost, twice, late))
        wrong = wrong or lost or twice or late
    return wrong, "seed %d, %d readings, faults %s, stuck %s, exits %s" % (seed, total, dict(faults), stuck, exits)


main(test, 500)
