"""Nine tables are named to `restore`, and the first was behind at the loss. The control has eight."""
from rig import *


def test(rig):
    pg = Postgres(rig)
    rig.init("--shards", "3")
    rig.stations(2)
    rig.add_meters(60)
    tables = ["t%d" % n for n in range(1, 9 if CONTROL else 10)]
    forwarders = {name: rig.table(pg, name) for name in tables}
    need(until(lambda: all("forwarding" in rig.log("forward-" + name) for name in tables), 60), "the forwarders did not start")
    rig.load(50)
    time.sleep(2)
    rig.ok("backup", "prod.backup")
    time.sleep(2)
    stop(forwarders["t1"])
    time.sleep(4)
    rig.quiet()
    need(until(lambda: not any(rig.judge(pg.rows(name))[0] for name in tables[1:]), 30), "the other tables did not get every reading")
    behind = len(rig.judge(pg.rows("t1"))[0])
    rig.lose()
    rig.ok("restore", "prod.backup", "prod2", "--postgres", pg.url, "--table", ",".join(tables))
    rig.up("prod2")
    rig.open()
    rig.table(pg, "t1")
    rig.all_resent()
    until(lambda: not rig.judge(pg.rows("t1"))[0], 20)
    missing, twice = rig.judge(pg.rows("t1"))
    return missing or twice, "of %d tables the first was %d readings behind, and ends with %d of %d missing and %d twice; the stations are %s" % (
        len(tables), behind, len(missing), len(rig.sent), len(twice), dict(rig.resending()))


main(test)
