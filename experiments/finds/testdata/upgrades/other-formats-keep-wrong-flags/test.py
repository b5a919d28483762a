"""Meters send unconfirmed uplinks of 40 and of 24 bytes. Their list has other_formats 24@1, and wrongly says confirmed. `meters set --confirmed=false` corrects that.
The control gives --other-formats 24@1 again in the same command."""
import rig as lib
from rig import *


def test(rig):
    rig.init("--shards", "3")
    rig.stations(1)
    meters, whole = rig.add_meters(10, profiles=("lean",), load=False), lib.payload_of
    rig.load_list(meters, "--confirmed", "--other-formats", "24@1")
    change = "meters", "set", *[m.eui for m in meters], "--confirmed=false"
    done = rig.run(*change, *(["--other-formats", "24@1"] if CONTROL else []))
    if done.returncode:
        need("give other_formats" in done.stderr, done.stderr)
        rig.ok(*change, "--other-formats", "24@1")
    time.sleep(3)
    for length in 40, 24, 40, 24:
        lib.payload_of = lambda name: whole(name)[:length]
        for m in meters:
            rig.send(m)
    lengths = lambda: collections.Counter(len(json.loads(line)["payload"]) // 2 for line in rig.ok("tail", "--no-follow").splitlines())
    until(lambda: lengths().total() == 40, 20)
    got = lengths()
    need(got[40] == 20, "the usual readings did not come")
    say(*rig.ok("meters", "export").splitlines()[:2])
    return got[24] < 20, "all 20 usual frames gave a reading, and %d of the 20 in the other format" % got[24]


main(test)
