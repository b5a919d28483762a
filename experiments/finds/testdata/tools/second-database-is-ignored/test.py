"""Two databases are named to `restore`, each with a --postgres. The first has a forwarder of release 0.5, and the changelog says to name such a table.
The control names them in the other order."""
from rig import *


def test(rig):
    old, pg = rig.old(), Postgres(rig)
    pg.query("CREATE DATABASE other")
    other = copy.copy(pg)
    other.url = pg.url.removesuffix("postgres") + "other"
    rig.init("--shards", "3")
    rig.stations(2)
    rig.add_meters(60)
    earlier = lambda: rig.forward("earlier", "postgres", pg.url, "--name", "billing/earlier", program=old)
    forwarders = [earlier(), rig.forward("other", "postgres", other.url, "--name", "billing/other")]
    time.sleep(3)
    rig.load(50)
    need(until(lambda: pg.rows() and other.rows(), 30), "the tables got nothing")
    rig.ok("backup", "prod.backup")
    time.sleep(1)
    stop(forwarders[1])
    time.sleep(4)
    rig.quiet()
    need(until(lambda: not rig.judge(pg.rows())[0], 30), "the table did not get every reading")
    rig.lose()
    stop(forwarders[0])
    urls = [other.url, pg.url] if CONTROL else [pg.url, other.url]
    restore = rig.run("restore", "prod.backup", "prod2", "--postgres", urls[0], "--postgres", urls[1])
    if restore.returncode == 80:
        return False, "restore refuses a second --postgres"
    need(restore.returncode == 0, "restore failed: " + restore.all[-300:])
    rig.up("prod2")
    rig.open()
    earlier()
    rig.all_resent()
    for m in rig.meters:
        rig.send(m)
    need(until(lambda: not rig.judge(pg.rows())[0], 40), "the later readings did not come: " + rig.log("earlier")[-300:])
    twice = rig.judge(pg.rows())[1]
    return twice, "restore exited with 0, and the table of 0.5's forwarder has %d readings twice, of %d" % (len(twice), len(rig.sent))


main(test)
