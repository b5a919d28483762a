"""In a restored cluster with every node up, a pass never ends if its shard's leader has no replica of the shard's parent.

CONTROL=1 leaves out the restore.
"""
from rig import *


def test(r):
    r.cluster(shards=2, nodes=3)
    r.agent()
    m = Meter(1, "full")
    r.ok("meters", "import", r.csv([m.row(profile="full")]))
    first = [Meter(n, "full") for n in range(2, 20)]
    r.ok("meters", "import", r.csv([x.row(profile="full") for x in first]))
    for x in first:
        r.send(x, 3)
    need(until(lambda: len(r.readings()) == 54, 30), "no readings")
    r.agents[GATEWAYS[0]].kill()
    if not CONTROL:
        r.ok("backup", "b.age", REWEAVE_PASSPHRASE="a long invented passphrase")
        for n in r.addresses:
            r.stop(n)
        os.rename(r.path("c"), r.path("old"))
        r.ok("restore", "b.age", "c", "--accept-repeats", REWEAVE_PASSPHRASE="a long invented passphrase")
        ids = sorted(int(os.path.basename(d)[4:]) for d in glob.glob(r.path("c/node*")))
        r.addresses, r.http = dict(zip(ids, r.addresses.values())), dict(zip(ids, r.http.values()))
        for n in ids:
            r.serve(n)
        need(until(lambda: r.run("cluster", "recovered", "--yes", "--force").returncode == 0, 20), r.run("cluster", "recovered", "--yes", "--force").all + r.log("node%d" % ids[0])[-500:])
        r.settle()
    r.ok("cluster", "split")
    for n in max(r.addresses) + 1, max(r.addresses) + 2:
        r.addresses[n], r.http[n] = "127.0.0.1:%d" % r.port(), r.port()
        add = r.start("add", "cluster", "add", r.addresses[n])
        need(until(lambda: os.path.exists(r.path("c/node%d/credential.pem" % n)), 20), "no credential: " + r.log("add"))
        r.serve(n)
        need(add.wait() == 0, "add failed: " + r.log("add"))
    r.settle()
    r.ok("meters", "import", r.csv([Meter(n, "full").row(profile="full") for n in range(100, 200)]))
    owed = lambda: {n: int(r.metrics(n)["reweave_second_passes_owed"]) for n in r.addresses}
    time.sleep(2)
    done = until(lambda: not any(owed().values()), 70, 1)
    print(r.run("status").stdout)
    return not done, "with every node up, the passes that are owed by node are %s" % owed()


main(test)
