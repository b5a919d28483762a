"""A file of rules, and a list for `meters set`, each have a note that begins with a word in quotes, as one types it. The control leaves the quotes out."""
import csv, io
from rig import *

NOTE = "Aqua water meter" if CONTROL else '"Aqua" water meter'


def test(rig):
    rig.init("--shards", "3")
    rig.stations(1)
    meters = rig.add_meters(20, profiles=("full",), load=False)
    rules = rig.write("rules.csv", "type,profile,fport,note\nacme/w2,full,2,%s\nacme/g4,full,1,gas meter\n" % NOTE)
    fleet = "dev_eui,dev_addr,nwk_s_key,app_s_key,next_fcnt,type\n" + "".join(m.row().replace("full", "acme/g4") for m in meters)
    imported = rig.run("meters", "import", rig.write("fleet.csv", fleet), "--rules", rules, "--fport", "2")
    say(imported.returncode, " ".join(imported.all.split()))
    lost = 0
    if imported.returncode == 0:
        for m in meters * 2:
            rig.send(m)
        count = lambda: len(rig.ok("tail", "--no-follow").splitlines())
        until(lambda: count() == 40, 20)
        lost = 40 - count()
    rig.load_list()
    rows = "".join("%s,15m,%s\n" % (m.eui, NOTE if i == 2 else "checked") for i, m in enumerate(meters))
    changed = rig.run("meters", "set", "--list", rig.write("intervals.csv", "dev_eui,interval,note\n" + rows))
    say(changed.returncode, changed.all.strip())
    unset = changed.returncode == 0 and sum(not row["interval"] for row in csv.DictReader(io.StringIO(rig.ok("meters", "export"))))
    return lost or unset, "%d of 40 clean frames gave no reading, and `meters set` passed over %d of 20 meters" % (lost, unset)


main(test)
