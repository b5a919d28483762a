"""Each meter was once offered a session that it never used. It then joins with new firmware, which sends on port 1 in place of 2, and its list says so.
Half of the meters join again, and the nightly export is imported with --profile. The others are removed, and imported again with no settings.
The control has no unused offer."""
from rig import *


def test(rig):
    rig.init("--shards", "3")
    rig.stations(1)
    meters = rig.meters = [Meter(i) for i in range(20)]

    def load(some, *flags, offer=False):
        text = "dev_eui,dev_addr,nwk_s_key,app_s_key,next_fcnt,pending_dev_addr,pending_nwk_s_key,pending_app_s_key\n"
        for m in some:
            pending = "0x%08x,%s,%s" % (m.addr ^ 0x55, key(m.label + " offered"), key(m.label + " too")) if offer else ",,"
            text += "%s,%s\n" % (m.row().rsplit(",", 1)[0], pending)
        rig.ok("meters", "import", rig.write("export.csv", text), *flags)

    def delivered():
        return {name_of(bytes.fromhex(json.loads(line)["payload"])) for line in rig.ok("tail", "--no-follow").splitlines()}

    load(meters, "--profile", "full", "--fport", "2", offer=not CONTROL)
    for m in meters:
        m.join()
    load(meters, "--profile", "full", "--fport", "1")
    first = {rig.send(m) for m in meters}
    need(until(lambda: first <= delivered(), 20), "the new firmware's readings did not come")
    joined, removed = meters[:10], meters[10:]
    for m in joined:
        m.join()
    load(joined, "--profile", "full")
    rig.ok("meters", "remove", *[m.eui for m in removed])
    load(removed)
    later = [{rig.send(m) for _ in range(3) for m in some} for some in (joined, removed)]
    until(lambda: later[0] | later[1] <= delivered(), 20)
    lost = [len(sent - delivered()) for sent in later]
    say(rig.ok("meters", "show", joined[0].eui))
    return any(lost), "no reading came for %d of 30 clean frames after a join, and for %d of 30 after a return" % tuple(lost)


main(test)
