"""The last two steps of an upgrade, `cluster finalize` and a new backup, come one after the other while the disks are slow.
strace makes each sync take 4 s. In the control the backup waits 25 s, on the same disks."""
from rig import *


def test(rig):
    need(shutil.which("strace"), "strace is not installed")
    pg = Postgres(rig)
    rig.init("--shards", "6", program=rig.old())
    for n in list(rig.nodes):
        stop(rig.nodes[n])
    for n in list(rig.nodes):
        rig.serve(n)
    rig.settle()
    rig.stations(2)
    rig.add_meters(60)
    forwarder = rig.table(pg, "readings")
    rig.load(40)
    need(until(lambda: pg.rows("readings"), 30), "the table got nothing")
    slow = [rig.spawn("strace", "strace", "-f", "-p", str(node.pid), "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_exit=4000000")
            for node in rig.nodes.values()]
    time.sleep(3)
    rig.ok("cluster", "finalize", "--yes")
    time.sleep(25 if CONTROL else 0)
    rig.ok("backup", "prod.backup")
    for child in slow:
        stop(child)
    time.sleep(3)
    stop(forwarder)
    time.sleep(4)
    rig.quiet()
    need(until(lambda: len(rig.ok("tail", "--no-follow").splitlines()) == len(rig.sent), 30), "the cluster did not deliver every reading")
    behind = len(rig.judge(pg.rows("readings"))[0])
    rig.lose()
    rig.ok("restore", "prod.backup", "prod2", "--postgres", pg.url, "--table", "readings")
    rig.up("prod2")
    rig.open()
    rig.table(pg, "readings")
    until(lambda: not rig.judge(pg.rows("readings"))[0], 30)
    missing, twice = rig.judge(pg.rows("readings"))
    return missing or twice, "the restored cluster has level %s, the table was %d behind, and ends with %d of %d missing and %d twice; the stations are %s" % (
        rig.status().get("level"), behind, len(missing), len(rig.sent), len(twice), dict(rig.resending()) or "asked for nothing")


main(test)
