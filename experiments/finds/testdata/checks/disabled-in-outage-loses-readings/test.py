"""The site is lost, and the meters go on sending into a gateway's spool. Half of the devices are then disabled in ChirpStack,
and `sync` makes its round before the restored cluster is open. In the control it finds them disabled only after that."""
from servers import *


def test(rig):
    pg = Postgres(rig)
    rig.init("--shards", "3")
    rig.stations(1)
    meters = rig.add_meters(12)
    server = ChirpStack(rig, meters)
    forwarder = rig.forward("forward", "postgres", pg.url)
    for m in meters * 2:
        rig.send(m)
    need(until(lambda: not rig.judge(pg.rows())[0], 40), "the first readings did not come")
    rig.ok("backup", "prod.backup")
    rig.lose()
    forwarder.kill()
    time.sleep(6)  # more than a station's times may be off
    outage = {rig.send(m) for m in meters * 5}

    rig.ok("restore", "prod.backup", "prod2", "--postgres", pg.url)
    rig.up("prod2")
    rig.ok("credential", "admit", "station", *rig.agents)
    rig.ok("credential", "admit", "consumer", "billing")
    if CONTROL:
        rig.ok(*server.sync, "--once")
        rig.ok("cluster", "recovered", "--yes")
    server.disabled = {m.eui for m in meters[:6]}
    rig.ok(*server.sync, "--once")
    if not CONTROL:
        rig.ok("cluster", "recovered", "--yes")
    rig.forward("forward", "postgres", pg.url)
    rig.all_resent()
    until(lambda: outage <= set(pg.rows()), 30)
    missing = outage - set(pg.rows())
    return missing, "the table lacks %d of %d readings that were heard while every device was enabled" % (len(missing), len(outage))


main(test)
