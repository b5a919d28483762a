"""The forwarders' credential expires, and is renewed 25 s later. The database and the broker restart meanwhile. In the control they do not."""
from brief import *


def test(rig):
    shorten(rig, 0)
    rig.cluster(meters=100)
    db, broker = Postgres(rig), Mosquitto(rig)
    end = shorten(rig, 10, "consumer-ops.pem")
    running = {kind: rig.forwarding(kind, kind, url) for kind, url in (("postgres", db.url), ("mqtt", broker.url))}
    rig.send()
    time.sleep(max(0, end + 2 - time.time()))
    if not CONTROL:
        db.stop(), db.start(), broker.stop(), broker.start()
    time.sleep(max(0, end + 25 - time.time()))
    rig.ok("credential", "renew", "consumer-ops.pem")
    total = rig.send()
    until(lambda: db.count() == total and len(broker.messages()) == total, 15)
    ended = {kind: p.returncode for kind, p in running.items() if p.poll() is not None}
    for kind in ended:
        rig.show(kind)
    return ended, "these forwarders have exited: %s; the table has %d of %d readings, and the broker %d" % (ended, db.count(), total, len(broker.messages()))


main(test)
