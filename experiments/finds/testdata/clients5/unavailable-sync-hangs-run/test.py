"""A Go subscription's Sync fails once, with the gRPC code UNAVAILABLE of the program's own store. In the control the code is INTERNAL."""
from more import *


def test(rig):
    rig.cluster(meters=1000, shards=1)
    here = os.path.dirname(os.path.abspath(__file__))
    overlay = rig.write("program.json", json.dumps({"Replace": {os.path.join(rig.source, "cmd/program/main.go"): here + "/program.go"}}))
    need(subprocess.run(["go", "build", "-overlay", overlay, "-o", rig.path("program"), "./cmd/program"], cwd=rig.source).returncode == 0, "the program did not build")
    program = rig.spawn("program", rig.path("program"))
    need(until(lambda: rig.consumer("ops"), 20), "the program did not subscribe")
    total = rig.send(rounds=8, Rate=1000)
    need("Sync fails" in rig.log("program"), "no Sync failed")
    ended = until(lambda: program.poll() is not None, 45)
    rig.show("program")
    return not ended, "Run has %s, and %d of %d readings are unconfirmed" % ("ended" if ended else "not ended in 45 s", rig.consumer("ops")[0], total)


main(test, 300)
