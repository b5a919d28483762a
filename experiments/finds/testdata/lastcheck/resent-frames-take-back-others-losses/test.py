"""A meter has 20 lost readings. After a backup, another meter's EUI is corrected, and it delivers under both. The site is lost, and the operator
repeats the correction. The cluster has a second consumer, whose store the restore does not read. The control has none."""
from rig import *


def test(rig):
    pg = Postgres(rig)
    rig.init("--shards", "1")
    rig.stations(1)
    lossy, m = rig.add_meters(2, ("lean",))
    forwarder = rig.table(pg, "readings")
    if not CONTROL:
        rig.ok("consumers", "register", "billing/broker")

    def deliver(*meters):
        for each in meters:
            rig.send(each)
        need(until(lambda: len(pg.rows("readings")) == len(rig.sent), 30), "the readings did not come")

    def correct(*flags):
        rig.ok("meters", "remove", mistyped, *flags)
        rig.load_list()

    deliver(lossy, m, m)
    lossy.next += 20
    deliver(lossy)
    time.sleep(3)
    rig.ok("backup", "prod.backup")
    deliver(m, m, m)
    mistyped, m.eui = m.eui, "70b3d57ed0afffff"
    time.sleep(1)
    removed_at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    correct()
    deliver(m, m, m)
    stop(forwarder)
    rig.lose()

    rig.ok("restore", "prod.backup", "prod2", "--postgres", pg.url, "--table", "readings")
    rig.up("prod2")
    correct("--at", removed_at)
    rig.open()
    rig.table(pg, "readings")
    rig.all_resent()
    deliver(m)
    time.sleep(6)
    total = rig.ok("report").splitlines()[0]
    return ", 20 lost" not in total, "20 readings were lost, and the report says: " + total


main(test)
