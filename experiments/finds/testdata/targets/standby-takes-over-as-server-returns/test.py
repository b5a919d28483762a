"""Two network-server forwarders run with --standby. The server is down for both for 7 to 15 s, and comes back. Nothing else fails."""
from rig import *

METERS, RATE, OUTAGES = 2000, 1000, [7.5, 9, 14.5, 10]
# One gateway hears all, and the server takes any rate. A reading over 10 s old would be in doubt with no standby too; what the server lacks is still counted.
ANY_RATE = ["--gateway-rate", "10000", "--settle-late"]


def test(rig):
    rig.cluster(meters=METERS)
    server = OrderlyServer(rig)
    rig.forwarding("a", "network-server", server.address, "--standby", *ANY_RATE)
    if not CONTROL:
        rig.forward("b", "network-server", server.address, "--standby", *ANY_RATE)
        need(until(lambda: "standing by" in rig.log("b"), 10), "the standby did not start")
    takeovers = lambda: sum(rig.log(name).count("taking over") for name in ("a" if CONTROL else "ab")) - 1
    for outages, seconds in enumerate(OUTAGES, 1):
        total = rig.send(rounds=int(seconds + 7) * RATE // METERS, Rate=RATE, wait=False)
        time.sleep(2)
        server.stop()
        time.sleep(seconds)
        server.start()
        rig.sent()
        need(until(lambda: rig.consumer("ops/network-server")[0] == 0, 30), "the backlog was not cleared")
        if takeovers():
            break
    time.sleep(2)
    doubted = rig.consumer("ops/network-server")[1]
    unsent = total - len(set(server.frames))
    rig.forward("replay", "network-server", server.address, "--replay", *ANY_RATE).wait()
    missing = total - len(server.taken)
    return missing > 0 or doubted > 0, "%d takeovers in %d outages of the server; %d of %d readings were in doubt, and %d had never reached it; after a replay it lacks %d, and %d are in doubt" % (
        takeovers(), outages, doubted, total, unsent, missing, rig.consumer("ops/network-server")[1])


main(test)
