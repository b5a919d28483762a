"""A nightly job has a credential of its own, which ends in ten days. It has the name `billing`, as has that of a running reader.
In the control the running reader's has another name."""
from rig import *


def test(rig):
    rig.init("--shards", "3")
    rig.ok("credential", "issue", "consumer", "billing", "--days", "10", "--out", "nightly")
    name = "other" if CONTROL else "billing"
    rig.ok("credential", "issue", "consumer", name)
    nightly = lambda: rig.run("tail", "--no-follow", "--cursors", "nightly.json", "--credential", "nightly/consumer-billing.pem")
    running = lambda: rig.start("reader", "tail", "--credential", "consumer-%s.pem" % name)
    reader = running()
    need(nightly().returncode == 0, "the nightly job failed")
    time.sleep(12)
    warned = "end within 30 days" in rig.run("status").all
    steps = 0
    while steps < 3 and rig.run("credential", "rotate").returncode == 0:
        steps += 1
        rig.ok("credential", "renew", "prod/admin.pem", "consumer-%s.pem" % name, *["prod/node%d/credential.pem" % n for n in rig.nodes])
        for n in list(rig.nodes):
            stop(rig.nodes[n])
            rig.serve(n)
            need(until(lambda: "3 of 3 nodes answer, and 3 of 3 shards" in rig.run("status").all, 60), "a node did not return")
            time.sleep(2)
        stop(reader)
        reader = running()
        time.sleep(8)
    works = nightly().returncode == 0
    return not warned or not works, "status %s of the credential that ends in 10 days, rotate took %d steps with no --force, and the nightly job %s" % (
        "warns" if warned else "does not warn", steps, "works" if works else "is cut off")


main(test)
