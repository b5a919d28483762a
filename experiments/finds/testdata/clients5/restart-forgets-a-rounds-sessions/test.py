"""Two nodes are down. Ten meters join while the server's stream of events is broken, so a round asks about those sessions. They send, and join again.
Then `sync` is restarted in good order, and the nodes return. In the control `sync` keeps running."""
from servers import *


def test(rig):
    rig.init("--shards", "3")
    rig.stations(1)
    meters = rig.add_meters(10, ("full",))
    server = ThingsStack(rig, meters)
    command = [*server.sync, "--profile", "full", "--state", "sync.json"]
    sync = rig.start("sync", *command)
    need(until(lambda: "round is over" in rig.log("sync") and server.streams, 30), "sync made no round")
    for n in 1, 2:
        rig.nodes[n].kill(), rig.nodes[n].wait()
    asked = lambda: need(until(lambda: all(m.label in server.given for m in meters), 40), "sync did not ask about the joins")
    for m in meters:
        m.join()
    server.streams[0].put({"error": {"message": "the server is restarting"}})
    asked()
    for m in meters * 3:
        rig.send(m)
    time.sleep(3)
    for m in meters:
        server.join(m)
    asked()
    for m in meters:
        rig.send(m)
    time.sleep(3)
    if not CONTROL:
        stop(sync)
        rig.start("sync", *command)
    for n in 1, 2:
        rig.serve(n)
    rig.settle()
    until(lambda: not rig.judge(rig.delivered())[0], 45, 1)
    missing, twice = rig.judge(rig.delivered())
    return missing or twice, "sync had asked about every session, and %d of %d readings are missing" % (len(missing), len(rig.sent))


main(test)
