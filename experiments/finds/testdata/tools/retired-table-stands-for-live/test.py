"""A new table has taken the first one's place, under its name, as the forwarder's own message advises. `restore --postgres` reads
the default table, and by the manual the other's forwarder then finds its repeats itself. In the control the new table has a name of its own."""
from rig import *


def test(rig):
    pg = Postgres(rig)
    rig.init("--shards", "3")
    rig.stations(2)
    rig.add_meters(60)
    first = rig.forward("first", "postgres", pg.url)
    rig.load(50)
    need(until(lambda: len(pg.rows()) > 100, 30), "the first table got nothing")
    stop(first)
    live = lambda: rig.forward("live", "postgres", pg.url, "--table", "live", "--name", "billing/live" if CONTROL else "billing/postgres")
    forwarder = live()
    need(until(lambda: len(pg.rows("live")) > 100, 30), "the new table got nothing")
    if CONTROL:
        rig.ok("consumers", "remove", "billing/postgres", "--yes")
    rig.ok("backup", "prod.backup")
    time.sleep(5)
    rig.quiet()
    both = lambda: pg.rows() + pg.rows("live")
    need(until(lambda: not rig.judge(both())[0], 30), "the tables did not get every reading")
    rig.lose()
    stop(forwarder)
    restore = rig.run("restore", "prod.backup", "prod2", "--postgres", pg.url)
    if restore.returncode:  # a refusal is sound, and says to leave the retired table out
        need("ends before this backup begins" in restore.all, "restore failed: " + restore.all[-300:])
        rig.ok("restore", "prod.backup", "prod2", "--accept-repeats")
    rig.up("prod2")
    rig.open()
    live()
    rig.all_resent()
    for m in rig.meters:
        rig.send(m)
    need(until(lambda: not rig.judge(both())[0], 40), "the later readings did not come")
    twice = rig.judge(pg.rows("live"))[1]
    return twice, "the live table has %d readings twice, of %d" % (len(twice), len(rig.sent))


main(test)
