"""A cluster of 0.6 is lost twice, after splits. This release restores it, for nodes of both releases. Tables in two databases, a topic and
a cursors file, of both releases, must each end with every reading once. OLD names that program. ALL_OLD=1 runs only its nodes."""
from rig import *

OLD = need(os.environ.get("OLD"), "OLD is not set")


def test(rig):
    a, kafka, wrong = Postgres(rig), Kafka(rig), []
    a.query("CREATE DATABASE other")
    b = copy.copy(a)
    b.url = a.url.rsplit("/", 1)[0] + "/other"
    rig.init("--shards", "3", program=OLD)
    rig.stations(2, program=OLD)
    rig.add_meters(60, program=OLD)
    rig.ok("credential", "issue", "consumer", "billing")
    starts = dict(
        old=lambda: rig.table(a, "old", OLD), topic=lambda: kafka.forward(program=OLD if os.environ.get("ALL_OLD") else None),
        late=lambda: rig.table(b, "late"), idle=lambda: rig.table(b, "idle"))
    rows = dict(old=lambda: a.rows("old"), topic=kafka.rows, late=lambda: b.rows("late"), idle=lambda: b.rows("idle"))
    rig.ok("consumers", "register", "billing/late")
    rig.ok("consumers", "register", "billing/file")  # or readings that every store has would not come again
    running = {name: starts[name]() for name in ("old", "topic", "idle")}
    printed = []

    def tail(program, *flags):
        done = rig.run("tail", "--no-follow", "--cursors", "cursors", "--credential", "consumer-billing.pem", *flags, program=program)
        lines = [name_of(bytes.fromhex(json.loads(line)["payload"])) for line in done.stdout.splitlines()]
        say("tail", flags, done.returncode, len(lines), done.stderr[-200:])
        if done.returncode:
            wrong.append("tail: " + done.stderr[-200:])
        printed.extend(lines)
        return lines

    def judge(when):
        for name in rows:
            until(lambda: not rig.judge(rows[name]())[0], 40, 1)
            missing, twice = rig.judge(rows[name]())
            say(when, name, "lacks", len(missing), "repeats", len(twice), "of", len(rig.sent))
            if missing or twice:
                wrong.append("%s: %s lacks %d and repeats %d" % (when, name, len(missing), len(twice)))
                say(rig.log("forward-" + ("kafka" if name == "topic" else name))[-900:])

    def restore(home):
        rig.lose()
        for child in running.values():
            child.kill()
        say(rig.ok("restore", "prod.backup", home, "--postgres", a.url, "--postgres", b.url, "--table", "old", "--table", "late", "--table", "idle", "--kafka", kafka.address)[:500])
        rig.up(home, OLD)
        if not os.environ.get("ALL_OLD"):
            n = min(rig.nodes)
            stop(rig.nodes[n])
            rig.serve(n)
            rig.settle()
        rig.open()
        running.update({name: start() for name, start in starts.items()})
        rig.all_resent()

    rig.load(50)
    need(until(lambda: len(rows["idle"]()) > 60 and len(rows["old"]()) > 60, 60), "the tables got nothing")
    stop(running["idle"])  # it has no cursors for the children
    time.sleep(1)
    rig.ok("cluster", "split", program=OLD)
    running["late"] = starts["late"]()
    time.sleep(3)
    tail(OLD)
    rig.ok("backup", "prod.backup", program=OLD)
    time.sleep(4)
    rig.quiet()
    until(lambda: not rig.judge(rows["old"]())[0], 30)
    restore("prod2")
    judge("first restore")
    tail(OLD)
    say(open(rig.path("cursors")).read()[-400:])
    tail(None, "--replay")
    if tail(OLD, "--replay") or any(rig.judge(printed)):
        wrong.append("tail lacks %d and repeats %d" % tuple(map(len, rig.judge(printed))))
    rig.load(50)
    time.sleep(2)
    tail(None)
    for _ in range(3):
        say(rig.ok("backup", "prod.backup"))
    if len(glob.glob(rig.path("prod.backup.*"))) != 1:
        wrong.append("moved aside: %s" % glob.glob(rig.path("prod.backup.*")))
    stop(running["topic"])
    time.sleep(3)
    rig.quiet()
    until(lambda: not rig.judge(rows["old"]())[0], 30)
    restore("prod3")
    judge("second restore")
    tail(None)
    tail(OLD, "--replay")
    tail(None, "--replay")
    if any(rig.judge(printed)):
        wrong.append("in the end, tail lacks %d and repeats %d" % tuple(map(len, rig.judge(printed))))
    views = set()
    for n in list(rig.nodes):  # each node leads some shards in turn
        stop(rig.nodes[n])
        rig.serve(n, OLD)
        rig.settle()
        views.add(json.dumps([(c["name"], c["unconfirmed"]) for c in json.loads(rig.ok("consumers", "list", "--json"))["consumers"]]))
    say(views, rig.run("status").all)
    return wrong, "; ".join(wrong) or "every store has each of %d readings once" % len(rig.sent)


main(test)
