"""A cluster of release 0.6 gives six meters new AppSKeys after its backup, and they send. One table's forwarder is down from the backup to the loss.
This release restores it, and the upgrade is made final before the import, as the changelog advises. In the control it is not made final."""
from rig import *


def test(rig):
    new, rig.binary = rig.binary, need(os.environ.get("OLD"), "OLD must name the program of release 0.6")
    pg = Postgres(rig)
    rig.init("--shards", "3")
    rig.stations(1)
    meters = rig.add_meters(6)
    for name in "ab":
        rig.ok("consumers", "register", "billing/" + name)
    rig.table(pg, "a")
    lagging = rig.table(pg, "b")

    def all_send(table):
        for m in meters * 2:
            rig.send(m)
        need(until(lambda: not rig.judge(pg.rows(table))[0], 40), "the readings did not come")

    all_send("b")
    stop(lagging)
    rig.ok("backup", "prod.backup")
    for m in meters:
        m.app = key("after " + m.app)
    rig.load_list()
    all_send("a")
    rig.lose()

    rig.binary = new
    rig.ok("restore", "prod.backup", "prod2", "--postgres", pg.url, "--table", "a", "--table", "b")
    rig.up("prod2")
    if not CONTROL:
        say(rig.ok("cluster", "finalize", "--yes"))
        time.sleep(3)
    rig.open()
    rig.table(pg, "b")
    rig.all_resent()
    until(lambda: len(pg.rows("b")) >= len(rig.sent), 30)
    missing = rig.judge(pg.rows("b"))[0]
    return missing, "the table that lagged lacks %d of %d readings, and has %d rows of garbage" % (len(missing), len(rig.sent), sum(name not in rig.sent for name in pg.rows("b")))


main(test)
