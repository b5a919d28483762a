"""The upgrade from 0.6 is not yet final. After a scheduled backup ten mistyped EUIs are corrected, and the meters send. Their customers are then
erased under both EUIs in one call, and the meters are registered again. The site is lost and restored. The control makes a call for each kind."""
from rig import *


def test(rig):
    rig.init("--shards", "3", program=os.environ.get("OLD") or rig.old("db888d70"))
    for n in list(rig.nodes):
        stop(rig.nodes[n])
        rig.serve(n)
        rig.settle()
    rig.stations(1)
    meters = rig.add_meters(20, ("full", "plain"))
    rig.ok("consumers", "register", "billing/late")
    rig.schedule()
    need(until(rig.backups, 30), "no backup was taken")

    wrong, right = meters[:10], [m.heir() for m in meters[:10]]
    rig.remove(wrong)
    rig.meters = right + meters[10:]
    rig.load_list()
    time.sleep(1)
    erased = rig.delivered(rig.each_sends(right, 3))
    time.sleep(1)
    for some in [wrong, right] if CONTROL else [wrong + right]:
        rig.erase(some)
    rig.load_list()
    time.sleep(1)
    later = rig.delivered(rig.each_sends(rig.meters, 2))
    need(not set(erased) & set(rig.feed()), "the erasure did not work")
    rig.lose()

    rig.ok("restore", "shelf", "prod2", "--backup-key", "backup.key", "--accept-repeats")
    rig.up("prod2")
    rig.open()
    rig.all_resent()
    rig.delivered(later)
    served = len(erased) - len(rig.missing(erased, 10))
    return served, "after the restore, %d of %d erased readings are served again" % (served, len(erased))


main(test)
