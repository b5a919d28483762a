"""After a backup, meters get new firmware with longer readings, and `meters set` says so. The site is lost. The operator takes every step that the manual
and `restore` give, and imports the network server's export, which has keys and no settings. In the control the change comes before the backup."""
from rig import *


def test(rig):
    pg = Postgres(rig)
    rig.init("--shards", "3")
    rig.stations(1)
    meters = rig.add_meters(30, ("full", "lean"), load=False)
    export = lambda: rig.write("export.csv", "dev_eui,dev_addr,nwk_s_key,app_s_key,next_fcnt\n" + "".join(m.row().rsplit(",", 1)[0] + "\n" for m in meters))
    rig.load_list(meters, "--reading-bytes", "24")
    forwarder = rig.table(pg, "readings")
    change = lambda: rig.ok("meters", "set", *(m.eui for m in meters), "--reading-bytes", "40")
    backup = lambda: rig.ok("backup", "prod.backup")
    time.sleep(3)
    for step in (change, backup) if CONTROL else (backup, change):
        step()
    for m in meters:
        rig.send(m)
    need(until(lambda: len(pg.rows("readings")) == 30, 20), "the readings did not come")
    stop(forwarder)
    rig.lose()

    advice = rig.ok("restore", "prod.backup", "prod2", "--postgres", pg.url, "--table", "readings")
    rig.up("prod2")
    rig.ok("credential", "admit", "--all")
    rig.ok("meters", "import", export())
    told = "meters set" in advice
    if told and not CONTROL:
        change()
    rig.ok("cluster", "recovered", "--yes")
    rig.table(pg, "readings")
    for m in meters:
        rig.send(m)
    until(lambda: len(pg.rows("readings")) == 60, 20)
    lost = rig.judge(pg.rows("readings"))[0]
    return lost, "%d of 30 new readings did not come, the steps %s settings, and status has the problems %s" % (
        len(lost), "mention" if told else "do not mention", [p["kind"] for p in rig.status()["problems"]])


main(test)
