"""After a backup, meters are handed over with counters that are too high, `--handover --reopen` corrects them, and they deliver. The site is lost, and
the operator repeats both imports. The cluster has a second consumer, whose store the restore does not read. The control has none."""
from rig import *


def test(rig):
    pg = Postgres(rig)
    rig.init("--shards", "3")
    rig.stations(1)
    rig.add_meters(3)
    forwarder = rig.table(pg, "readings")
    if not CONTROL:
        rig.ok("consumers", "register", "billing/broker")
    time.sleep(3)
    rig.ok("backup", "prod.backup")
    meters = rig.add_meters(30, load=False)
    for name, counter in ("wrong.csv", 51000), ("right.csv", 1000):
        for m in meters:
            m.next = counter
        rig.write(name, "dev_eui,dev_addr,nwk_s_key,app_s_key,next_fcnt,profile\n" + "".join(m.row() for m in meters))

    def take_over():
        rig.ok("meters", "import", "wrong.csv", "--handover")
        answer = rig.run("meters", "import", "right.csv", "--handover", "--reopen")
        say("The correction exits with %d: %s" % (answer.returncode, answer.all.splitlines()[-1]))

    take_over()
    for m in meters * 2:
        rig.send(m)
    need(until(lambda: len(pg.rows("readings")) == 60, 30), "the correction did not work")
    stop(forwarder)
    rig.lose()

    rig.ok("restore", "prod.backup", "prod2", "--postgres", pg.url, "--table", "readings")
    rig.up("prod2")
    take_over()
    rig.open()
    rig.table(pg, "readings")
    rig.all_resent()
    for m in meters * 3:
        rig.send(m)
    until(lambda: len(pg.rows("readings")) == 150, 20)
    lost, twice = rig.judge(pg.rows("readings"))
    say(rig.ok("meters", "history", meters[0].eui))
    return lost or twice, "%d of the 90 readings after the restore did not come, and %d came twice" % (len(lost), len(twice))


main(test)
