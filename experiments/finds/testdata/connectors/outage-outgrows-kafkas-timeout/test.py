"""The brokers have transaction.max.timeout.ms=60000. The forwarder cannot reach one of them for 100 s, and then all is well again.
In the control they have Kafka's default of 15 minutes. The forwarder's machine is a group id here, and nftables drops the packets."""
from more import *


def test(rig):
    rig.cluster(meters=200)
    kafka = Brokers(rig, "transaction.max.timeout.ms=%d" % (900000 if CONTROL else 60000))
    rig.spawn("forward", rig.binary, "forward", "kafka", *kafka.addresses, "--credential", "consumer-ops.pem", group=5001)
    need(until(lambda: "forwarding" in rig.log("forward"), 20), "the forwarder did not start: " + rig.log("forward")[-300:])
    before = rig.send()
    need(until(lambda: rig.consumer("ops/kafka")[0] == 0, 10), "the first readings were not stored")
    mend = cut(rig, "meta skgid 5001 tcp dport %d" % kafka.ports[2])
    total = rig.send()
    time.sleep(100)
    mend()
    began = time.time()
    until(lambda: rig.consumer("ops/kafka")[0] == 0, 90, 1)
    waited, stored = time.time() - began, len(kafka.values()) - before
    rig.show("forward", 2)
    return stored < total - before, "%d s after the outage the topic has %d of its %d readings" % (waited, stored, total - before)


main(test, 400)
