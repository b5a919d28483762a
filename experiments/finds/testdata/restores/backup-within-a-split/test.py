"""A backup is taken while splits wait for a dead node. The node returns, the splits are done, and two tables get rows of the children.
The site is then lost. The restore reads one of the tables, and its cluster does the same splits while it is shut. In the control nothing is split."""
from rig import *


def test(rig):
    pg = Postgres(rig)
    rig.init("--shards", "4")
    rig.stations(2)
    rig.add_meters(150)
    forwarders = {name: rig.table(pg, name) for name in "ab"}
    rig.load(60, damage=0.2)
    time.sleep(4)
    if not CONTROL:
        rig.ok("cluster", "split", "--no-wait")
    rig.nodes[3].kill()
    rig.nodes[3].wait()
    waited = "Waiting for the splits" in rig.run("backup", "prod.backup").all
    need(os.path.exists(rig.path("prod.backup")) and waited != CONTROL, "no backup was taken within a split")
    rig.serve(3)
    need(CONTROL or until(lambda: pg.query("SELECT count(DISTINCT shard) FROM b") == "12", 60), "the splits were not done")
    stop(forwarders["b"])
    time.sleep(3)
    rig.lose()
    say(rig.ok("restore", "prod.backup", "prod2", "--postgres", pg.url, "--table", "a"))
    rig.up("prod2")
    rig.open()
    rig.all_resent()
    for name, forwarder in forwarders.items():
        if forwarder.poll() is not None:
            say(name, "had ended:", rig.log("forward-" + name)[-300:])
            rig.table(pg, name)
    time.sleep(3)
    rig.quiet()
    until(lambda: not any(rig.judge(pg.rows(name))[0] for name in "ab"), 30)
    counts = [len(wrong) for name in "ab" for wrong in rig.judge(pg.rows(name))]
    if any(counts):
        say(rig.log("forward-a")[-1000:], rig.log("forward-b")[-1000:], rig.run("status").all)
    return any(counts), "of %d readings, the table that was read lacks %d and has %d twice, and the other lacks %d and has %d twice" % (len(rig.sent), *counts)


main(test)
