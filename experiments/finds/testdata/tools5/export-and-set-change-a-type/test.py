"""A meter's type begins as a spreadsheet's formula does. Its export is given to `meters set --list` unchanged. In the control the type begins with a letter."""
from rig import *


def test(rig):
    rig.init("--shards", "3")
    meter, = rig.add_meters(1, load=False)
    rig.load_list(None, "--type", "acme/w2" if CONTROL else "+acme/w2")
    registered = lambda: json.loads(rig.ok("meters", "show", meter.eui, "--json"))["sessions"][-1]["type"]
    before = registered()
    rig.ok("meters", "set", "--list", rig.write("export.csv", rig.ok("meters", "export")))
    return registered() != before, "the type was %s, and is %s" % (before, registered())


main(test)
