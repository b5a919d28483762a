"""While a slow backup is taken by hand, meters are erased and registered again, and send a reading that a stopped consumer has yet to get.
After the restore the erasure is repeated with its time, as the manual says. In the control the backup has ended before the erasure."""
import datetime
from rig import *


def test(rig):
    rig.init("--shards", "8")
    rig.stations(1)
    idle = [Meter(100000 + i) for i in range(60000)]
    rig.load_list(idle)
    meters = rig.add_meters(40)
    rig.ok("consumers", "register", "billing")
    rig.ok("backup", "first.backup")
    os.mkdir(rig.path("new"))
    backup = rig.start("backup", "backup", "new/prod.backup")
    if CONTROL:
        backup.wait()
    else:
        need(until(lambda: sum(f.stat().st_size for f in os.scandir(rig.path("new"))) > os.path.getsize(rig.path("first.backup")) / 4, 30, 0.001), "the backup did not begin")
        backup.send_signal(signal.SIGSTOP)
    euis = [m.eui for m in meters]
    rig.ok("meters", "erase", *euis)
    at = datetime.datetime.now(datetime.timezone.utc).isoformat()
    time.sleep(2)
    for m in meters:
        m.join()
    rig.load_list()
    for m in meters:
        rig.send(m)
    lacking = lambda: rig.judge(name_of(bytes.fromhex(json.loads(line)["payload"])) for line in rig.ok("tail", "--no-follow").splitlines())[0]
    need(until(lambda: not lacking(), 20), "the readings did not come")
    backup.send_signal(signal.SIGCONT)
    need(backup.wait() == 0, "the backup failed: " + rig.log("backup"))
    rig.lose()

    rig.ok("restore", "new/prod.backup", "prod2", "--accept-repeats")
    rig.up("prod2")
    rig.ok("credential", "admit", "--all")
    say("The restored feeds have %d of the 40 readings." % (40 - len(lacking())))
    rig.ok("meters", "erase", *euis, "--at", at)
    rig.load_list(meters + idle)
    rig.ok("cluster", "recovered", "--yes")
    rig.all_resent()
    until(lambda: not lacking(), 15)
    return lacking(), "%d of the 40 readings from after the erasure are lost" % len(lacking())


main(test)
