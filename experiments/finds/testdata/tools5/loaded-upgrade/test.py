"""Follows docs/upgrade.md under load, from release 0.6, whose program OLD names. The nodes go forward, back and forward again, and the upgrade
is made final, while the agents, forwarders, `tail` and the scheduler are still of 0.6. Those are then upgraded, and the site is lost and restored.
Each store is compared with what the meters sent. EARLY=1 upgrades those programs before the way back, and KILL=1 kills the nodes in place of stopping them."""
from rig import *

OLD = need(os.environ.get("OLD"), "OLD is not set")


def test(rig):
    pg, kafka, receiver, wrong, broker = Postgres(rig), Kafka(rig), Receiver(rig), [], rig.port()
    rig.spawn("broker", shutil.which("mosquitto") or "/usr/sbin/mosquitto", "-c", rig.write("broker.conf", "listener %d 127.0.0.1\nallow_anonymous true\nmax_queued_messages 0\n" % broker))
    rig.init(program=OLD)
    rig.spawn("mqtt", "mosquitto_sub", "-h", "127.0.0.1", "-p", str(broker), "-q", "1", "-t", "application/#")
    rig.stations(3, program=OLD)
    meters, idle = rig.add_meters(3000, program=OLD), [Meter(100000 + i) for i in range(100000)]
    rig.load_list(idle, program=OLD)
    rig.ok("credential", "issue", "consumer", "billing", program=OLD)
    rig.ok("backups", "setup", "shelf", "--new-key", "backup.key", program=OLD)
    names = ["billing/" + name for name in ("readings", "kafka", "http", "mqtt", "file")]
    for name in names:
        rig.ok("consumers", "register", name, program=OLD)
    targets = dict(http=receiver.url, mqtt="mqtt://127.0.0.1:%d" % broker)
    starts = dict(
        scheduler=lambda p: rig.start("scheduler", "backups", "run", "shelf", "--credential", rig.home + "/backup.pem", program=p),
        table=lambda p: rig.table(pg, "readings", p), topic=lambda p: kafka.forward(program=p),
        http=lambda p: rig.forward("forward-http", "http", targets["http"], program=p), mqtt=lambda p: rig.forward("forward-mqtt", "mqtt", targets["mqtt"], program=p),
        file=lambda p: rig.start("tail", "tail", "--cursors", "cursors", "--credential", "consumer-billing.pem", program=p, stdout=open(rig.path("file.log"), "a")))
    rig.ok("tail", "--no-follow", "--cursors", "cursors", "--credential", "consumer-billing.pem", program=OLD)
    running = {name: start(OLD) for name, start in starts.items()}
    lines = lambda name: [json.loads(line) for line in rig.log(name).splitlines(True) if line.endswith("\n")]
    mqtt = lambda replays: [name_of(base64.b64decode(e["data"])) for e in lines("mqtt") if ("reweaveReplay" in e["deviceInfo"]["tags"]) == replays]
    stores = dict(table=lambda: pg.rows("readings"), topic=kafka.rows, http=lambda: list(receiver.first), mqtt=lambda: mqtt(False),
                  file=lambda: [name_of(bytes.fromhex(line["payload"])) for line in lines("file")])
    replays = dict(http=lambda: receiver.replays, mqtt=lambda: mqtt(True))

    def churn(program):
        with rig.lock:
            some = random.sample(meters, 30)
            for m in some:
                m.join()
        rig.load_list(some, program=program)

    def roll(program):
        for n in rig.nodes:
            need(rig.run("status", "--nodes-only").returncode == 0, "the nodes are not sound")
            rig.nodes[n].kill() if os.environ.get("KILL") else rig.nodes[n].terminate()
            rig.nodes[n].wait(60)
            rig.serve(n, program)
            rig.settle()
            churn(random.choice([OLD, None]))
            time.sleep(3)
        say("The nodes run", "0.6" if program else "0.7", "after", len(rig.sent), "readings. `status` exits with", rig.run("status").returncode)

    def upgrade_the_others():
        for name, child in running.items():
            need(child.poll() is None, name + " has ended by itself")
            stop(child)
            running[name] = starts[name](None)
        for gateway, (_, child) in list(rig.agents.items()):
            with rig.lock:  # a gateway sends nothing twice
                stop(child)
                rig.agent(gateway)

    def judge(when, replayed):
        rig.quiet()
        time.sleep(8)
        for name in replays if replayed else []:
            rig.ok("forward", name, targets[name], "--replay", "--credential", "consumer-billing.pem")
        for name, rows in stores.items():
            every = lambda: rows() + (replays[name]() if name in replays else [])
            until(lambda: not rig.judge(every())[0], 20, 1)
            missing, twice, alien = rig.judge(every())[0], rig.judge(rows())[1], set(every()) - set(rig.sent)
            say("%s: %s lacks %d of %d (%d damaged), repeats %d, has %d wrong, and had %d replays" % (
                when, name, len(missing), len(rig.sent), sum(s["damaged"] for s in rig.sent.values()), len(twice), len(alien), len(every()) - len(rows())))
            if missing or twice or alien:
                wrong.append("%s: %s lacks %d, repeats %d and has %d wrong" % (when, name, len(missing), len(twice), len(alien)))
                say([(m, rig.sent[m]) for m in missing[:5]], twice[:5])

    rig.load(200, 0.15)
    time.sleep(8)
    roll(None)
    if os.environ.get("EARLY"):
        upgrade_the_others()
    roll(OLD)
    need(rig.run("cluster", "finalize", "--yes").returncode, "the upgrade was made final on nodes of 0.6")
    rig.ok("cluster", "split", program=OLD)
    roll(None)
    say(rig.ok("cluster", "finalize", "--yes").splitlines()[-1])
    churn(None)
    time.sleep(8)
    judge("Final", False)

    rig.load(200, 0.15)
    stop(rig.nodes[1])
    rig.serve(1, OLD)
    say("A node of 0.6 exits with", rig.nodes[1].wait(30), rig.log("prod-node1").splitlines()[-1])
    rig.serve(1)
    rig.settle()
    upgrade_the_others()
    rig.ok("backup", "final.backup")
    time.sleep(8)
    judge("All of 0.7", True)

    rig.load(200, 0.15)
    time.sleep(5)
    rig.lose()
    for name in "scheduler", "file":
        stop(running[name])
    time.sleep(3)
    rig.ok("restore", "final.backup", "prod2", "--postgres", pg.url, "--table", "readings", "--kafka", kafka.address)
    rig.up("prod2")
    rig.load_list(idle)
    rig.open()
    rig.all_resent()
    for name in "table", "topic", "http", "mqtt":
        if running[name].poll() is not None:
            say(name, "has stopped")
            running[name] = starts[name](None)
    del stores["file"]
    judge("Restored", True)
    return wrong, "; ".join(wrong) or "each store had all %d readings once" % len(rig.sent)


main(test, 600)
