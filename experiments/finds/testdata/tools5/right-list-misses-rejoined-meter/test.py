"""A list has the wrong port, so its meters' frames are kept. The meters join again before the next export, which has the right port and their new sessions.
In the control the new sessions are imported first, still with the wrong port. WRONG=length has a wrong length in place of the port."""
from rig import *

WRONG, RIGHT = (["--reading-bytes", n] for n in ("24", "40")) if os.environ.get("WRONG") == "length" else (["--fport", n] for n in ("7", "1"))


def test(rig):
    rig.init("--shards", "3")
    rig.stations(1)
    meters = rig.add_meters(30, ("full", "lean"), load=False)
    rig.load_list(None, *WRONG)
    time.sleep(3)
    for m in meters * 3:
        rig.send(m)
    time.sleep(3)
    for m in meters:
        m.join()
    if CONTROL:
        rig.load_list(None, *WRONG)
    for _ in range(2):
        say(rig.load_list(None, *RIGHT).splitlines()[-1])
    for m in meters:
        rig.send(m)
    lacking = lambda: rig.judge(name_of(bytes.fromhex(json.loads(line)["payload"])) for line in rig.ok("tail", "--no-follow").splitlines())[0]
    until(lambda: not lacking(), 25)
    lost = lacking()
    if lost:
        say(rig.ok("meters", "show", meters[0].eui), [p["kind"] for p in rig.status()["problems"]])
        rig.ok("meters", "set", *(m.eui for m in meters), *RIGHT)
        until(lambda: not lacking(), 20)
        say("After `meters set`, %d are lacking." % len(lacking()))
    return lost, "%d of the 120 readings did not come after the right list" % len(lost)


main(test)
