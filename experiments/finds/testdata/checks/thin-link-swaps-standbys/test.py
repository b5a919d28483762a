"""Two HTTP forwarders run with --standby, each behind a link of 2 Mbit/s from the cluster. Nothing fails. They start with a backlog.
The control has no limit on the links. ALONE=1 runs one forwarder."""
from rig import *

LINK, ROUNDS = os.environ.get("LINK", "2mbit"), 15


def sh(text):
    need(subprocess.run(["sh", "-ec", text]).returncode == 0, "tc or nft failed")


def test(rig):
    sh("ip link set lo mtu 1500 gso_max_segs 1")
    rig.cluster(meters=2000)
    receiver = Receiver(rig)
    rig.ok("consumers", "register", "ops/http")
    total = rig.send(rounds=ROUNDS)
    if not CONTROL:
        ports = ",".join(a.split(":")[1] for a in rig.addresses)
        sh("tc qdisc add dev lo root handle 1: htb")
        for n in 1, 2:
            sh("tc class add dev lo parent 1: classid 1:%d htb rate %s; tc qdisc add dev lo parent 1:%d bfifo limit 80000" % (n, LINK, n))
        rules = "".join("meta skgid 500%d tcp dport {%s} ct mark set %d\nct mark %d ct direction reply meta priority set 1:%d\n" % (n, ports, n, n, n) for n in (1, 2))
        sh("nft -f - <<E\ntable inet thin { chain out { type filter hook output priority 0;\n%s}\n}\nE" % rules)
    names, began = "a" if os.environ.get("ALONE") else "ab", time.time()
    for n, name in enumerate(names, 1):
        rig.spawn(name, rig.binary, "forward", "http", receiver.url, "--standby", "--credential", "consumer-ops.pem", group=5000 + n)
        need(until(lambda: "forwarding" in rig.log("a"), 20), "the forwarder did not start")
    until(lambda: rig.consumer("ops/http")[0] == 0, 70, 1)
    takeovers, (left, doubted) = sum(rig.log(name).count("taking over") for name in names) - 1, rig.consumer("ops/http")
    for name in names:
        rig.show(name, 8)
    return takeovers > 0 or doubted > 0 or left > 0, "%d takeovers in %d s with no fault; the receiver has %d of %d readings, %d are in doubt and %d unconfirmed" % (
        takeovers, time.time() - began, len(set(receiver.readings())), total, doubted, left)


main(test)
