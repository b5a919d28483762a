"""A list gives new meters their right counters. Before any reading, `sync` brings a server's, which are far behind.
In the control the server has the right ones."""
import copy
from servers import *


def test(rig):
    rig.init("--shards", "3")
    rig.stations(1)
    meters = rig.add_meters(12, load=False)
    for i, m in enumerate(meters):
        m.next = (5000, 40000, 200000, 2000000)[i // 3]
    rig.load_list()
    stale = [copy.copy(m) for m in meters]
    for m in [] if CONTROL else stale:
        m.next = 5
    rig.ok(*ChirpStack(rig, stale).sync, "--once")
    for _ in range(4):
        for m in meters:
            rig.send(m)
        time.sleep(2)
    until(lambda: not rig.judge(rig.delivered())[0], 40, 2)
    missing = rig.judge(rig.delivered())[0]
    say([(m.profile, m.next) for m in meters if any(n.startswith(m.label + " ") for n in missing)], rig.problems())
    rig.load_list()
    until(lambda: not rig.judge(rig.delivered())[0], 20, 2)
    return missing, "%d of %d readings did not come, and %d after the right list was imported again" % (len(missing), len(rig.sent), len(rig.judge(rig.delivered())[0]))


main(test)
