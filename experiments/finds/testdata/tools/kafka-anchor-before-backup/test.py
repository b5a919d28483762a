"""The site's power cut also costs one partition of the topic its last seconds, all of them from after the backup. The forwarder's last anchor,
which it writes once a minute, is from before the backup. In the control a minute begins, and so an anchor is written, just after the backup."""
from rig import *


def test(rig):
    kafka = Kafka(rig, durable=True)
    rig.init("--shards", "3")
    rig.stations(2)
    rig.add_meters(60)
    need(until(lambda: 40 < time.time() % 60 < 48 if CONTROL else time.time() % 60 < 30, 61), "no time to begin")
    minute, forwarder = time.time() // 60, kafka.forward()
    rig.load(50)
    time.sleep(6)
    rig.ok("backup", "prod.backup")
    need(time.time() // 60 == minute, "the machine is too slow")
    if CONTROL:
        until(lambda: time.time() // 60 > minute, 60)
    time.sleep(2)
    rig.quiet()
    need(until(lambda: not rig.judge(kafka.rows())[0], 20), "the topic did not get every reading")
    partition = rig.path("kafka/partitions/reweave.readings-1")
    synced = {file: os.path.getsize(file) for file in glob.glob(partition + "/*")}
    rig.load(50)
    time.sleep(3)
    rig.quiet()
    time.sleep(2)
    need(CONTROL or time.time() // 60 == minute, "the machine is too slow")
    rig.lose()
    for child in forwarder, kafka.process:
        child.kill()
        child.wait()
    for file, size in synced.items():
        os.truncate(file, size)
    kafka.start()
    lost = len(need(rig.judge(kafka.rows())[0], "the topic lost nothing"))
    command = ["restore", "prod.backup", "prod2", "--kafka", kafka.address]
    if rig.run(*command).returncode:
        rig.ok(*command, "--accept-repeats")
    rig.up("prod2")
    rig.open()
    forwarder = kafka.forward()
    rig.all_resent()
    until(lambda: not rig.judge(kafka.rows())[0] or forwarder.poll() is not None, 30)
    missing, twice = rig.judge(kafka.rows())
    say(rig.log("forward-kafka")[-900:])
    return missing or twice, "Kafka lost %d readings from after the backup, the forwarder %s, and the topic has %d of %d missing and %d twice; the stations are %s" % (
        lost, "runs" if forwarder.poll() is None else "exited with %d" % forwarder.poll(), len(missing), len(rig.sent), len(twice), dict(rig.resending()))


main(test)
