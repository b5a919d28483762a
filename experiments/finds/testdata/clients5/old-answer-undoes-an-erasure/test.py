"""A device is deleted at its server, and its meter is erased, while `sync` has an earlier answer about it that it has yet to store.
CASE=new: the device's first join came while `sync` was cut off from the cluster. CASE=returning: the meter had been removed once while the server still had it.
In the control the device is known to the cluster, and joins again in that time."""
from servers import *

CASE = os.environ.get("CASE", "new")


def test(rig):
    rig.init("--shards", "3")
    rig.stations(1)
    others = rig.add_meters(5, ("full",))
    known = CONTROL or CASE == "returning"
    m, = rig.add_meters(1, ("full",), load=known)
    server = ThingsStack(rig, others + [m] * known)
    rig.start("sync", *server.sync, "--profile", "full", group=5001)
    need(until(lambda: "round is over" in rig.log("sync") and server.streams, 30), "sync made no round")
    ports = ",".join(address.split(":")[1] for address in rig.addresses)
    nft = lambda text: need(subprocess.run(["nft", text]).returncode == 0, "nft failed")
    cut = lambda: nft("table inet sync { chain out { type filter hook output priority 0; meta skgid 5001 tcp dport {%s} drop; }; }" % ports)
    asked = []

    def hook(path):
        """The link fails between the cluster's refusal of the first answer and the second."""
        if path[0] == "as" and path[-1] == m.eui:
            asked.append(path)
            if len(asked) == 2:
                cut()

    if CASE == "returning" and not CONTROL:
        rig.ok("meters", "remove", m.eui)
        server.hook = hook
    else:
        cut()
    server.meters[m.eui] = m
    server.join(m)
    need(until(lambda: m.label in server.given, 20), "sync did not ask about the join")
    time.sleep(2)
    before = {rig.send(m) for _ in range(3)}
    time.sleep(3)
    del server.meters[m.eui]
    erased = rig.run("meters", "erase", m.eui, "--yes")
    say("meters erase:", erased.returncode, erased.all.strip())
    need(erased.returncode == 0, "the erasure failed")
    nft("delete table inet sync")
    time.sleep(20)
    after = {rig.send(m) for _ in range(3)}
    until(lambda: after <= set(rig.delivered()), 10, 1)
    got = set(rig.delivered())
    say(rig.run("meters", "show", m.eui).all)
    return got & (before | after), "the feed has %d of the erased meter's 3 readings from before its erasure, and %d of 3 from after it" % (len(got & before), len(got & after))


main(test)
