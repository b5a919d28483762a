"""A new device joins while `sync` is cut off from the cluster. It is deleted at its server, and its meter is removed, before `sync` can store that answer.
In the control the cluster already has the meter."""
from servers import *


def test(rig):
    rig.init("--shards", "3")
    rig.stations(1)
    others = rig.add_meters(5, ("full",))
    m, = rig.add_meters(1, ("full",), load=bool(CONTROL))
    server = ThingsStack(rig, others + [m] * bool(CONTROL))
    rig.start("sync", *server.sync, "--profile", "full", group=5001)
    need(until(lambda: "round is over" in rig.log("sync") and server.streams, 30), "sync made no round")
    ports = ",".join(address.split(":")[1] for address in rig.addresses)
    nft = lambda text: need(subprocess.run(["nft", text]).returncode == 0, "nft failed")
    nft("table inet sync { chain out { type filter hook output priority 0; meta skgid 5001 tcp dport {%s} drop; }; }" % ports)
    server.meters[m.eui] = m
    server.join(m)
    need(until(lambda: m.label in server.given, 20), "sync did not ask about the join")
    time.sleep(2)
    del server.meters[m.eui]
    removed = rig.run("meters", "remove", m.eui)
    say("meters remove:", removed.returncode, removed.all.strip())
    nft("delete table inet sync")
    time.sleep(20)
    after = {rig.send(m) for _ in range(3)}
    until(lambda: after <= set(rig.delivered()), 10, 1)
    got = after & set(rig.delivered())
    return got, "the feed has %d of the 3 readings that the meter sent after its removal" % len(got)


main(test)
