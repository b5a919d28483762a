"""After a backup, meters are taken over with `--handover`. A station brings frames from below their counters, which the cluster refuses, and new ones.
The site is lost, and the operator repeats that import, as the manual says. In the control the handover comes before the backup."""
from rig import *


def test(rig):
    pg = Postgres(rig)
    rig.init("--shards", "3")
    rig.stations(1)
    rig.add_meters(3)
    forwarder = rig.table(pg, "readings")
    meters = rig.add_meters(30, load=False)
    for m in meters:
        m.next = 1000
    wave = rig.write("wave.csv", "dev_eui,dev_addr,nwk_s_key,app_s_key,next_fcnt,profile\n" + "".join(m.row() for m in meters))
    take_over = lambda: say(rig.ok("meters", "import", wave, "--handover").splitlines()[-1])
    backup = lambda: rig.ok("backup", "prod.backup")
    time.sleep(3)
    for step in (take_over, backup) if CONTROL else (backup, take_over):
        step()
    for m in meters:
        m.next = 997
    old = {rig.send(m) for m in meters * 3}
    new = {rig.send(m) for m in meters * 2}
    need(until(lambda: new <= set(pg.rows("readings")), 30), "the new readings did not come")
    time.sleep(5)
    need(not old & set(pg.rows("readings")), "the handover closed nothing")
    stop(forwarder)
    rig.lose()

    rig.ok("restore", "prod.backup", "prod2", "--postgres", pg.url, "--table", "readings")
    rig.up("prod2")
    take_over()
    rig.open()
    rig.table(pg, "readings")
    rig.all_resent()
    new = {rig.send(m) for m in meters}
    need(until(lambda: new <= set(pg.rows("readings")), 30), "the new readings did not come")
    time.sleep(10)
    say(rig.ok("meters", "history", meters[0].eui))
    again = old & set(pg.rows("readings"))
    return again, "the table has %d of the 90 readings that the other system had delivered" % len(again)


main(test)
