"""The only backup is newer than the promoted standby, which `restore` refuses. The operator does as it says, and accepts the table's gap.
The topic must end whole, and the table must get every reading since the backup, once."""
from rig import *


def test(rig):
    primary, kafka = Postgres(rig), Kafka(rig)
    standby = primary.standby()
    rig.init("--shards", "3")
    rig.stations(2)
    rig.add_meters(60)
    running = [rig.forward("table", "postgres", primary.url), kafka.forward()]
    rig.load(50)
    need(until(lambda: len(standby.rows()) > 100, 60), "the standby got nothing")
    standby.cut_off()
    time.sleep(4)
    rig.ok("backup", "prod.backup")
    before = set(rig.sent)
    time.sleep(4)
    rig.quiet()
    need(until(lambda: not rig.judge(kafka.rows())[0], 30), "the topic did not get every reading")
    rig.lose()
    for child in running:
        child.kill()
    standby.promote()
    refusal = rig.run("restore", "prod.backup", "prod2", "--postgres", standby.url, "--kafka", kafka.address, "--accept-repeats")
    say(refusal.all)
    need(refusal.returncode, "it was not refused")
    say(rig.ok("restore", "prod.backup", "prod2", "--kafka", kafka.address))
    rig.up("prod2")
    rig.open()
    kafka.forward()
    table = rig.forward("table2", "postgres", standby.url)
    need(until(lambda: table.poll() is not None, 30), "the forwarder passed the gap")
    say(rig.log("table2"))
    standby.query("DELETE FROM reweave_readings_cursors")
    rig.forward("table3", "postgres", standby.url, "--name", "billing/postgres")
    rig.all_resent()
    for m in rig.meters:
        rig.send(m)
    until(lambda: not set(rig.judge(standby.rows())[0]) - before and not rig.judge(kafka.rows())[0], 30, 1)
    say(rig.log("table3"))
    missing, twice = rig.judge(standby.rows())
    late, topic = set(missing) - before, rig.judge(kafka.rows())
    return late or twice or any(topic), "the table lacks %d readings, %d of them since the backup, and repeats %d; the topic lacks %d and repeats %d" % (len(missing), len(late), len(twice), *map(len, topic))


main(test)
