"""A restore is rehearsed, and later done in earnest. One node then starts on the rehearsal's directory, whose `topology` and `history` are cut short.

Each shard's two lineages differ by a random number, so the rehearsal's data would overrule about half of them. The control leaves the files whole.
"""
from rig import *


def test(r):
    def restore():
        r.ok("restore", "backup", "prod", address(11), address(12), address(13), "--accept-repeats")
        r.serve(101, 102, 103)
        r.ok("credential", "admit", "--all")
        r.register(1000)
        r.ok("cluster", "recovered", "--yes")
        need(r.ready(90), "the restored cluster is not whole")
        for station in glob.glob(r.path("station-*.pem")):
            r.ok("credential", "renew", station)

    r.boot(3, shards=12)
    r.ok("backup", "backup")
    r.kill(1, 2, 3)
    os.rename(r.path("prod"), r.path("lost"))
    r.host_of = {101: 11, 102: 12, 103: 13}
    restore()
    r.send(2, first=100)
    r.stop(101, 102, 103)
    r.save(101, "rehearsal")
    r.forget(101, 102, 103)
    os.rename(r.path("prod"), r.path("rehearsed"))
    os.unlink(r.path("acked"))

    restore()
    r.send(3)
    need(r.audit()[1:] == (0, 0, ""), "the restored cluster lacks readings")
    r.stop(101)
    r.put_back(101, "rehearsal")
    for name in () if CONTROL else ("topology", "history"):
        os.truncate(r.data(101, name), os.path.getsize(r.data(101, name)) // 2)
    r.serve(101)
    until(lambda: r.nodes[101].poll() is not None, 20)
    overruled = sum("overruled this replica" in line for n in (102, 103) for line in r.log("node%d" % n).splitlines())
    acked, missing, _, error = r.audit()
    return overruled or missing or error, "the rehearsal's node exited with %s, and overruled %d of the others' replicas; %d of %d acknowledged readings cannot be read" % (
        r.nodes[101].poll(), overruled, missing, acked)


main(test)
