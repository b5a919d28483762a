"""Meters send a log of 24 bytes, which their list gives as 24@1+unconfirmed. New firmware confirms their usual readings, and `meters set --confirmed` says so.
The log is still unconfirmed. The control has --confirmed in the import already."""
import rig as lib
from rig import *


def test(rig):
    rig.init("--shards", "3")
    rig.stations(1)
    meters, whole = rig.add_meters(10, profiles=("lean",), load=False), lib.payload_of
    rig.load_list(meters, "--other-formats", "24@1+unconfirmed", *(["--confirmed"] if CONTROL else []))
    change = "meters", "set", *[m.eui for m in meters], "--confirmed"
    done = rig.run(*change)
    if done.returncode:
        need("give other_formats" in done.stderr, done.stderr)
        rig.ok(*change, "--other-formats", "24@1+unconfirmed")
    time.sleep(3)
    lib.payload_of = lambda name: whole(name)[:24]
    for m in meters * 2:
        rig.send(m)
    count = lambda: len(rig.ok("tail", "--no-follow").splitlines())
    until(lambda: count() == 20, 15)
    return count() < 20, "%d of 20 clean frames of the log gave a reading" % count()


main(test)
