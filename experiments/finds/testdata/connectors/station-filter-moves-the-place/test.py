"""A job appends the readings to a file with `tail --cursors`. One run of the same command has --station, to look at one gateway's readings.
In the control that run has --meter instead, which tail refuses."""
from more import *


def test(rig):
    rig.cluster(meters=400)
    job = lambda *more: rig.run("tail", "--no-follow", "--cursors", "place.json", *more)
    rig.send()
    printed = job().stdout
    for n in range(4):
        rig.order(First=100 * n, Meters=100, Fcnt=1, Gateways=GATEWAYS[n:n + 1])
    need(until(lambda: len(rig.readings()) == 800, 15), "the readings were not delivered")
    look = job(*(["--meter", eui(0)] if CONTROL else ["--station", GATEWAYS[0]]))
    print("  the filtered run exits with %d, and says: %r" % (look.returncode, look.stderr))
    rest = job()
    need(rest.returncode == 0, rest.stderr)
    lines = {(r["dev_eui"], r["fcnt"]) for r in map(json.loads, (printed + look.stdout + rest.stdout).splitlines())}
    return len(lines) < 800, "all runs together printed %d of 800 readings" % len(lines)


main(test)
