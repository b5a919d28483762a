"""Meters are handed over at 500, and a later list moves them on to 1,000. A backlog then brings their frames 600 and 0.
In the control there is no later list."""
from rig import *


def test(rig):
    rig.init("--shards", "3")
    rig.stations(1)
    meters = rig.add_meters(6, load=False)

    def at(counter):
        for m in meters:
            m.next = counter
        return meters

    rig.load_list(at(500), "--handover")
    rig.load_list(at(500 if CONTROL else 1000))
    for counter in 600, 0:
        for m in at(counter):
            rig.send(m)
        time.sleep(3)
    need(rig.delivered(), "no reading came")
    until(lambda: "counter_reset" in rig.problems(), 10, 1)
    reasons = collections.Counter(v.get("reason") for v in rig.readings("--audit") if v.get("reason"))
    return "counter_reset" in reasons, "no meter has restarted, the verdicts say %s, and `status` %s" % (dict(reasons), rig.problems())


main(test)
