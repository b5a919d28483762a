"""A loss is accepted after the last backup, with no traffic meanwhile. Then every disk is lost, and `restore` is not given the table.
The scheduler is stopped before the loss, unless SCHEDULED is set. The control accepts no loss."""
import os

from rig import *

SCHEDULED = bool(os.environ.get("SCHEDULED"))


def test(rig):
    pg = Postgres(rig)
    rig.init("--shards", "8")
    rig.stations(2)
    rig.add_meters(60)
    rig.ok("consumers", "register", "billing/a")
    forwarder = rig.table(pg, "a")

    def round_of_readings():
        for m in rig.meters:
            rig.send(m)

    def whole(seconds):
        return until(lambda: not rig.judge(pg.rows("a"))[0], seconds)

    round_of_readings()
    need(whole(30), "the table did not get the first readings")
    scheduler = rig.schedule()
    need(until(rig.backups, 30), "no backup was taken")
    round_of_readings()
    need(whole(30), "the table did not get the readings after the backup")
    time.sleep(2)
    if not SCHEDULED:
        scheduler.kill()
        scheduler.wait()

    if not CONTROL:
        for n in 2, 3:
            rig.nodes[n].kill()
            rig.nodes[n].wait()
            shutil.rmtree(rig.path("prod/node%d/data" % n))
        time.sleep(3)
        need(until(lambda: rig.run("cluster", "accept-loss", "--yes").returncode == 0, 30), "the loss was not accepted")
        need(until(lambda: rig.run("credential", "admit", "--all").returncode == 0, 30), "nothing was admitted")
        rig.serve(2), rig.serve(3)
        need(until(lambda: rig.run("meters", "import", "fleet.csv").returncode == 0, 30), "the meters were not imported")
        need(until(lambda: rig.run("cluster", "recovered", "--yes").returncode == 0, 30), "the cluster did not open")
        rig.settle()
    round_of_readings()
    need(whole(30), "the table did not get the readings before the disaster")
    if SCHEDULED:
        until(lambda: len(rig.backups()) > 1, 30)
    else:
        need(len(rig.backups()) == 1, "a later backup was taken")
    rig.lose()
    pg.query("CREATE TABLE before AS SELECT shard, feed_offset FROM a")

    said = rig.ok("restore", "shelf", "prod2", "--backup-key", "backup.key", "--accept-repeats")
    say("restore:", *[line for line in said.splitlines() if "not named" in line])
    rig.up("prod2")
    rig.open()
    rig.all_resent()
    round_of_readings()
    for _ in range(2):
        if forwarder.poll() is not None:
            forwarder = rig.table(pg, "a")
        whole(10)
    missing, twice = rig.judge(pg.rows("a"))
    if forwarder.poll() is None:
        return missing or twice, "the forwarder runs, and the table has %d of %d readings missing and %d twice" % (len(missing), len(rig.sent), len(twice))
    say("the forwarder:", rig.log("forward-a").splitlines()[-1])
    pg.query("DELETE FROM a_cursors")
    rig.table(pg, "a")
    whole(20)
    time.sleep(2)
    after = rig.judge(pg.rows("a"))
    below = pg.query("SELECT count(*) FROM a WHERE (shard, feed_offset) NOT IN (TABLE before) AND feed_offset < (SELECT max(feed_offset) FROM before WHERE shard = a.shard)")
    return True, ("the forwarder exits, with %d of %d readings missing. Once its cursors are deleted, %d are missing, %d are there twice, and %s new rows lie below their shards' earlier offsets"
                  % (len(missing), len(rig.sent), len(after[0]), len(after[1]), below))


main(test)
