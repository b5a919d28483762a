"""A consumer has readings to confirm, and two of three nodes are down. The control leaves them up."""
from rig import *


def test(rig):
    rig.init("--shards", "3")
    rig.stations(1)
    rig.ok("consumers", "register", "billing")
    for m in rig.add_meters(30):
        rig.send(m)
    need(until(lambda: '"unconfirmed":30' in rig.ok("consumers", "list", "--json").replace(" ", ""), 20), "the readings did not come")
    for n in [] if CONTROL else [2, 3]:
        rig.nodes[n].kill()
    time.sleep(5)
    listed = rig.run("consumers", "list", "--json")
    return listed.returncode == 0 and "billing" not in listed.stdout, "consumers list exited with %d, and said %s" % (listed.returncode, " ".join(listed.all.split())[:200])


main(test)
