"""`sync` runs all the time. Ten meters join after the backup, and the cluster stores those sessions. The database is down for a moment, in which they send
readings that are acknowledged and delivered. Then the site is lost. The meters send again, get no answer, and join again, which `sync` saves.
The manual's steps of a restore follow. In the control they do not join in the outage."""
from servers import *


def test(rig):
    pg = Postgres(rig)
    rig.init("--shards", "3")
    rig.stations(1)
    meters = rig.add_meters(10, ("full",))
    server = ThingsStack(rig, meters)
    command = [*server.sync, "--profile", "full", "--state", "sync.json"]
    sync, forwarder = rig.start("sync", *command), rig.forward("forward", "postgres", pg.url)
    need(until(lambda: "round is over" in rig.log("sync") and server.streams, 30), "sync made no round")
    send = lambda: {rig.send(m) for m in meters}
    send()
    need(until(lambda: not rig.judge(pg.rows())[0], 30), "the first readings did not come")
    rig.ok("backup", "prod.backup")

    for m in meters:
        server.join(m)
    send()
    need(until(lambda: not rig.judge(pg.rows())[0], 30), "the readings after the join did not come")
    pg.stop()
    acknowledged = send()
    need(until(lambda: acknowledged <= set(rig.delivered()), 30), "the cluster did not deliver the later readings")
    time.sleep(2)
    rig.lose()
    forwarder.kill()
    spooled = send() | send()
    for m in [] if CONTROL else meters:
        server.join(m)
    need(until(lambda: all(m.label in server.given for m in meters), 30), "sync did not ask about the joins")
    send()
    time.sleep(3)

    pg.start()
    rig.ok("restore", "prod.backup", "prod2", "--postgres", pg.url)
    stop(sync)
    rig.up("prod2")
    rig.ok("credential", "admit", "station", *rig.agents)
    rig.ok("credential", "admit", "consumer", "billing")
    rig.forward("forward", "postgres", pg.url)
    rig.start("sync2", *command)
    need(until(lambda: "round is over" in rig.log("sync2"), 60), "sync made no round after the restore")
    rig.ok("cluster", "recovered", "--yes")
    rig.all_resent()
    until(lambda: not rig.judge(pg.rows())[0], 40, 1)
    missing, twice = rig.judge(pg.rows())
    say(rig.run("status").all, rig.ok("meters", "show", meters[0].eui))
    return missing or twice, "the table lacks %d of %d readings: %d of the 10 that the lost cluster had acknowledged and delivered, and %d of the 20 that were spooled before the second join; the stations are %s, and the problems in status are %s" % (
        len(missing), len(rig.sent), len(acknowledged & set(missing)), len(spooled & set(missing)), dict(rig.resending()), rig.problems())


main(test)
