"""The link from the PostgreSQL forwarder to its database stalls for 20 s (TARGET=kafka: to the brokers). Early in the stall a meter sends some readings,
and is erased. The owner then deletes its rows, as docs/meters.md says. In the control the forwarder is restarted after the erasure, so that it holds nothing.
TARGET=http shows that `forward http` holds such readings back."""
from more import *


def test(rig):
    rig.cluster(meters=100)
    kind = os.environ.get("TARGET", "postgres")
    if kind == "postgres":
        db = Postgres(rig)
        args, ports = [db.url], [db.port]
        found = lambda: db.query("SELECT encode(payload, 'escape') FROM reweave_readings WHERE dev_eui = '%s'" % eui(7)).split()
    elif kind == "kafka":
        kafka = Brokers(rig)
        args, ports = kafka.addresses, kafka.ports
        found = lambda: [base64.b64decode(v["payload"]).decode().strip() for v in kafka.values() if v["dev_eui"] == eui(7)]
    else:
        receiver = Receiver(rig)
        args, ports = [receiver.url], [receiver.port]
        found = lambda: [e for e in receiver.events if e[0] == 7]
    start = lambda: rig.spawn("forward", rig.binary, "forward", kind, *args, "--credential", "consumer-ops.pem", group=5001)
    forwarder = start()
    need(until(lambda: "forwarding" in rig.log("forward"), 20), "the forwarder did not start")
    rig.order(First=10, Meters=90)
    need(until(lambda: len(rig.readings()) == 90 and rig.consumer("ops/" + kind)[0] == 0, 10), "the first readings were not stored")
    mend, began = cut(rig, *["meta skgid 5001 tcp dport %d" % port for port in ports]), time.time()
    rig.order(First=10, Fcnt=1)  # another meter's reading is the one that is on its way
    time.sleep(1)
    rig.order(First=7, Rounds=5, Rate=10)
    need(until(lambda: len(rig.readings()) == 96, 10), "the readings were not delivered")
    rig.ok("meters", "erase", eui(7), "--yes")
    erased = time.time()
    need(not [r for r in rig.readings() if r["dev_eui"] == eui(7)], "the cluster still gives the meter's readings")
    if CONTROL:
        forwarder.kill()
        start()
    time.sleep(8)
    if kind == "postgres":
        db.query("DELETE FROM reweave_readings WHERE dev_eui = '%s'" % eui(7))
    need(not found(), "the target had the readings before the link was back")
    time.sleep(max(0, began + 20 - time.time()))
    mend()
    need(until(lambda: rig.consumer("ops/" + kind)[0] == 0, 45), "the forwarder did not go on")
    late = found()
    return late, "forward %s gave its target %d readings of the erased meter, %d s after the erasure %s" % (kind, len(late), time.time() - erased, late)


main(test)
