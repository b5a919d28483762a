"""The backup has unconfirmed readings in shards that were split before it. After the restore one forwarder stores them, and a second,
which the backup does not know, starts within the hour of the hold. The control leaves out the split."""
from rig import *


def test(rig):
    pg = Postgres(rig)
    rig.init("--shards", "3")
    rig.stations(1)
    rig.add_meters(60)
    rig.ok("consumers", "register", "billing/first")

    def send():
        for m in rig.meters * 3:
            rig.send(m)
        need(until(lambda: len(rig.ok("tail", "--no-follow").splitlines()) == len(rig.sent), 30), "the readings did not come")

    send()
    if not CONTROL:
        rig.ok("cluster", "split")
    send()
    rig.ok("backup", "prod.backup")
    said = rig.ok("consumers", "register", "billing/second")
    need("with 360 readings" in said, said)
    rig.lose()
    rig.ok("restore", "prod.backup", "prod2", "--accept-repeats")
    rig.up("prod2")
    rig.open()
    rig.table(pg, "first")
    need(until(lambda: not rig.judge(pg.rows("first"))[0], 30), "the first table did not get every reading")
    time.sleep(3)
    second = rig.table(pg, "second")
    until(lambda: not rig.judge(pg.rows("second"))[0], 20)
    missing = rig.judge(pg.rows("second"))[0]
    say(rig.log("forward-second"))
    return missing, "the second table lacks %d of %d readings, and its forwarder %s" % (len(missing), len(rig.sent), "runs" if second.poll() is None else "was refused")


main(test)
