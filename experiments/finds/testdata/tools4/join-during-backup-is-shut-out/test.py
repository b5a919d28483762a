"""Meters join again, fifty at a time, while the scheduler takes a backup. No process is paused. The site is then lost, and the manual's steps
restore it, with the whole list of meters. Each meter then sends a reading. In the control the same joins come just after the backup."""
from rig import *


def test(rig):
    rig.init()
    rig.stations(1)
    idle = [Meter(100000 + i) for i in range(500000)]  # so that a backup takes about a second
    rig.load_list(idle)
    waiting = rig.add_meters(5000)
    rig.ok("backups", "setup", "shelf", "--new-key", "backup.key")
    scheduler = rig.scheduler()
    if CONTROL:
        need(until(rig.backups, 60), "no backup was stored")
    joined = []
    while waiting and (len(joined) < 500 if CONTROL else not glob.glob(rig.path("shelf/*.backup"))):
        some, waiting = waiting[:50], waiting[50:]
        for m in some:
            m.join()
        rig.load_list(some)
        joined += some
    need(until(rig.backups, 60), "no backup was stored")
    stop(scheduler)
    rig.lose()

    torn = rig.ok("restore", "shelf", "prod2", "--backup-key", "backup.key", "--accept-repeats").count("import it again")
    need(CONTROL or torn, "no join fell within the backup")
    rig.up("prod2")
    rig.ok("credential", "admit", "--all")
    for _ in range(2):
        imported = rig.load_list(rig.meters + idle).splitlines()[-1]
        say(imported)
    opened = rig.run("cluster", "recovered", "--yes")
    if opened.returncode:
        say(opened.stderr.strip())
        rig.ok("cluster", "recovered", "--yes", "--force")
    for m in joined:
        rig.send(m)
        time.sleep(0.002)
    lacking = lambda: rig.judge(name_of(bytes.fromhex(json.loads(line)["payload"])) for line in rig.ok("tail", "--no-follow").splitlines())[0]
    until(lambda: not lacking(), 20)
    lost = lacking()
    for name in lost[:3]:
        m = rig.meters[int(name[1:].split(".")[0])]
        say("%s sends from %08x:\n%s" % (m.eui, m.addr, rig.ok("meters", "show", m.eui)))
    if lost:
        shut_out = [rig.meters[int(name[1:].split(".")[0])] for name in lost]
        rig.ok("meters", "remove", *(m.eui for m in shut_out))
        rig.load_list(shut_out)
        until(lambda: not lacking(), 20)
        say("After a removal and another import, %d readings are lacking." % len(lacking()))
    return lost, "%d meters joined, `restore` said to import %d again, and %d give no reading after that. The cluster opened %s --force. %s" % (
        len(joined), torn, len(lost), "only with" if opened.returncode else "without", imported)


main(test)
