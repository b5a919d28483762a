"""Kafka's owner has made the cursor topic with cleanup.policy=delete and retention.ms=-1, and it has a limit of retention.bytes.
In the control its limit is one of time."""
from more import *


def test(rig):
    rig.cluster(meters=100)
    kafka = Brokers(rig)
    limits = ["retention.ms=86400000"] if CONTROL else ["retention.ms=-1", "retention.bytes=1048576", "segment.bytes=1048576"]
    kafka.call("make", "reweave.readings.cursors", "cleanup.policy=delete", "min.insync.replicas=2", *limits)
    rig.ok("consumers", "register", "ops/kafka")
    rig.send()
    rig.forward("forward", "kafka", *kafka.addresses)
    until(lambda: rig.consumer("ops/kafka")[0] == 0, 8)
    rig.show("forward", 1)
    stored = 100 - rig.consumer("ops/kafka")[0]
    return stored > 0, "with %s the forwarder stored and confirmed %d of 100 readings" % (" ".join(limits), stored)


main(test)
