"""A handover's counters were too high. After a backup, `--handover --reopen` corrects them, and the meters deliver. The site is lost, and the operator
repeats that import, as the manual says. In the control the backup is taken after the correction."""
from rig import *


def test(rig):
    pg = Postgres(rig)
    rig.init("--shards", "3")
    rig.stations(1)
    meters = rig.add_meters(30, load=False)
    for m in meters:
        m.next = 51000
    rig.load_list(None, "--handover")
    forwarder = rig.table(pg, "readings")
    for m in meters:
        m.next = 1000
    right = rig.write("right.csv", "dev_eui,dev_addr,nwk_s_key,app_s_key,next_fcnt,profile\n" + "".join(m.row() for m in meters))
    correct = lambda: say(rig.ok("meters", "import", right, "--handover", "--reopen").splitlines()[-1])
    backup = lambda: rig.ok("backup", "prod.backup")
    time.sleep(3)
    for step in (correct, backup) if CONTROL else (backup, correct):
        step()
    for m in meters * 2:
        rig.send(m)
    need(until(lambda: len(pg.rows("readings")) == 60, 30), "the correction did not work")
    stop(forwarder)
    rig.lose()

    rig.ok("restore", "prod.backup", "prod2", "--postgres", pg.url, "--table", "readings")
    rig.up("prod2")
    correct()
    rig.open()
    rig.table(pg, "readings")
    rig.all_resent()
    for m in meters * 3:
        rig.send(m)
    until(lambda: len(pg.rows("readings")) == 150, 20)
    lost, twice = rig.judge(pg.rows("readings"))
    if lost:
        say(rig.ok("meters", "show", meters[0].eui))
        rig.ok("meters", "remove", *(m.eui for m in meters))
        rig.load_list(None, "--handover", "--reopen")
        later = [rig.send(m) for m in meters * 2]
        time.sleep(8)
        say("After a removal and another import, %d of 60 later readings come." % len(set(later) & set(pg.rows("readings"))))
    return lost or twice, "%d of the 90 readings after the restore did not come, and %d came twice" % (len(lost), len(twice))


main(test)
