"""Ten meters are erased, registered again, and deliver. Two of the three nodes are lost, the gateway spools what it hears, and it reboots.
The operator accepts the loss, and repeats the erasure with its time in the admin log. The control repeats nothing, since the survivor has the erasure."""
from rig import *


def logged_time(rig):
    lines = [json.loads(line) for n in (1, 2, 3) for line in rig.log("prod-node%d" % n).splitlines() if '"EraseMeters"' in line]
    return need(lines, "the admin log lacks the erasure")[0]["time"]


def test(rig):
    rig.init("--shards", "3")
    gateway, = rig.stations(1)
    meters = rig.add_meters(20, ("full", "plain"))
    returned, others = meters[:10], meters[10:]
    rig.ok("consumers", "register", "billing/late")
    erased = rig.delivered(rig.each_sends(returned, 2))
    rig.erase(returned)
    rig.load_list()
    time.sleep(1)
    rig.delivered(rig.each_sends(meters, 3))
    time.sleep(2)

    rig.lose(2, 3)
    ofReturned, ofOthers = rig.each_sends(returned, 3), rig.each_sends(others, 3)
    rig.accept_loss()
    rig.agent(gateway, reboot=True)
    for n in 2, 3:
        rig.ok("credential", "admit", "node", str(n))
        rig.serve(n)
    rig.settle()
    if not CONTROL:
        rig.erase(returned, "--at", logged_time(rig))
    rig.open()
    rig.delivered(ofOthers, 60)
    lost, served = rig.missing(ofReturned, 15), set(erased) & set(rig.feed())
    return lost or served, "%d of the returned meters' %d spooled readings are missing, and none of the others' %d; %d erased ones are served" % (
        len(lost), len(ofReturned), len(ofOthers), len(served))


main(test)
