"""Two Kafka forwarders run with --standby. The active one loses its link to one of three brokers. That broker is well, and the standby reaches all.
In the control the active one loses its links to all three. Each machine is a group id here, and nftables drops the packets."""
from more import *


def test(rig):
    rig.cluster(meters=500)
    kafka = Brokers(rig)
    for name, group, ready in ("a", 5001, "forwarding"), ("b", 5002, "standing by"):
        rig.spawn(name, rig.binary, "forward", "kafka", *kafka.addresses, "--standby", "--credential", "consumer-ops.pem", group=group)
        need(until(lambda: ready in rig.log(name), 20), "a forwarder did not start: " + rig.log(name)[-300:])
    before = rig.send()
    need(until(lambda: rig.consumer("ops/kafka")[0] == 0, 10), "the first readings were not stored")
    cut(rig, *["meta skgid 5001 tcp dport %d" % port for port in (kafka.ports if CONTROL else kafka.ports[2:])])
    total, began = rig.send(), time.time()
    until(lambda: rig.consumer("ops/kafka")[0] == 0, 100, 1)
    waited, stored = time.time() - began, len(kafka.values()) - before
    print(*[line for line in rig.run("status").stdout.splitlines() if "Forwarder" in line], sep="\n")
    rig.show("a", 2)
    return stored < total - before, "after %d s the topic has %d of %d new readings, and the standby took over %d times" % (waited, stored, total - before, rig.log("b").count("taking over"))


main(test)
