"""`sync` reaches only one node, so no other can confirm that this one is still in the cluster. A device has a new session, and is disabled.
If the cluster then lists that session, its keys were sent. In the control the device is enabled."""
from servers import *


def test(rig):
    rig.init("--shards", "3")
    m, = rig.add_meters(1, ("full",))
    server = ChirpStack(rig, [m])
    m.join()
    server.disabled = set() if CONTROL else {m.eui}
    ports = ",".join(address.split(":")[1] for address in rig.addresses[1:])
    need(subprocess.run(["nft", "table inet sync { chain out { type filter hook output priority 0; meta skgid 5001 tcp dport {%s} reject with tcp reset; }; }" % ports]).returncode == 0, "nft failed")
    rig.last.append(lambda: subprocess.run(["nft", "delete table inet sync"]))
    rig.start("sync", *server.sync, "--once", group=5001)
    need(until(lambda: "no keys were sent" in rig.log("sync") or "round is over" in rig.log("sync"), 60), "sync did nothing: " + rig.log("sync")[-300:])
    shown = rig.run("meters", "show", m.eui).all
    say(rig.log("sync")[-400:], shown)
    stored = "%08x" % m.addr in shown
    return stored, "the cluster %s the session whose keys sync could send to only one node" % ("has" if stored else "lacks")


main(test)
