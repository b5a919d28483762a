"""A Go station with a Memory uses each of 1,024 ids again once it has been acknowledged. It goes on hearing frames while a restored cluster recalls its reports."""
from rig import *

GATEWAY = "00800000a0000001"


def test(rig):
    rig.init("--shards", "3")
    rig.ok("credential", "issue", "station", GATEWAY)
    rig.ok("credential", "issue", "consumer", "billing")
    rig.ok("consumers", "register", "billing")
    overlay = rig.write("program.json", json.dumps({"Replace": {os.path.join(rig.source, "cmd/program/main.go"): os.path.dirname(os.path.abspath(__file__)) + "/program.go"}}))
    station = rig.spawn("station", rig.build("program", "./cmd/program", rig.source, "-overlay", overlay), "station-%s.pem" % GATEWAY, stdin=subprocess.PIPE, text=True)
    rig.agents[GATEWAY], rig.push = None, lambda _, data, stat: print(data.hex(), file=station.stdin, flush=True)
    meters = rig.add_meters(500, ("full",))
    rig.ok("backup", "prod.backup")
    for m in meters * 8:
        rig.send(m)
    need(until(lambda: not rig.judge(rig.delivered())[0], 60), "the first readings did not come")
    need(not rig.log("station"), "an offer failed before the loss")
    rig.lose()
    rig.ok("restore", "prod.backup", "prod2", "--accept-repeats")
    rig.up("prod2")
    rig.load(50)
    rig.open()
    rig.all_resent(120)
    rig.quiet()
    until(lambda: not rig.judge(rig.delivered())[0], 15, 1)
    refusals = rig.log("station").splitlines()
    say(*refusals[-2:])
    return refusals, "Offer refused %d reports whose ids had been acknowledged, and %d of %d readings are missing" % (len(refusals), len(rig.judge(rig.delivered())[0]), len(rig.sent))


main(test)
