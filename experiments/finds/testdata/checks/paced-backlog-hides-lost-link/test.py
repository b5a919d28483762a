"""Two network-server forwarders run with --standby. They come back to a backlog of 3,000 readings that are 11 s old, while live ones come at 20 a second.
8 s into it, the active one loses its way to the server. In the control there is no backlog."""
from rig import *


def test(rig):
    rig.cluster(meters=3000)
    server = OrderlyServer(rig)
    rig.ok("consumers", "register", "ops/network-server")
    if not CONTROL:
        rig.send()
        time.sleep(11)
    rig.send(Rate=20, wait=False)
    for name, group, ready in ("a", 5001, "forwarding"), ("b", 5002, "standing by"):
        rig.spawn(name, rig.binary, "forward", "network-server", server.address, "--standby", "--credential", "consumer-ops.pem", group=group)
        need(until(lambda: ready in rig.log(name), 20), "a forwarder did not start")
    time.sleep(8)
    table = "table inet cut { chain out { type filter hook output priority 0; meta skgid 5001 udp dport %d drop;\n}\n}" % server.port
    need(subprocess.run(["nft", "-f", "-"], input=table, text=True).returncode == 0, "nft failed")
    rig.last.append(lambda: subprocess.run("nft delete table inet cut".split()))
    began = time.time()
    took = until(lambda: "forwarding" in rig.log("b"), 30)
    return not took, "the standby %s after %.1f s, and %d readings wait" % ("took over" if took else "had not taken over", time.time() - began, rig.consumer("ops/network-server")[0])


main(test)
