"""A cluster has been quiet for 15 s, and its consumers have every reading. The power fails, and only node 1 comes back.
The operator accepts the loss. Nothing was lost, so no consumer should get a reading again.

With the control, node 1 keeps running.
"""
from rig import *


def test(r):
    r.boot(3, shards=6)
    r.send(3)
    sleep(1)
    before = r.ok("tail", "--no-follow", "--cursors", "place.json").splitlines()
    sleep(15)
    if CONTROL:
        r.kill(2, 3)
    else:
        r.kill(1, 2, 3)
        r.forget(1, 2, 3)
        r.serve(1)
    sleep(3)
    need(until(lambda: r.run("cluster", "accept-loss", "--yes").returncode == 0, 40), "the loss was not accepted")
    need(until(lambda: r.run("credential", "admit", "--all").returncode == 0, 40), "no credential was admitted")
    r.wipe(2, 3)
    r.serve(2, 3)
    need(until(lambda: r.run("cluster", "recovered", "--yes", "--force").returncode == 0, 40) and r.ready(), "the cluster did not recover")
    again = r.ok("tail", "--no-follow", "--cursors", "place.json").splitlines()
    return len(again) > 0, "tail --cursors had %d readings, and got %d of them again %s" % (len(before), len(again), again[:1])


main(test)
