"""Two shares of `tail --cursors` append to one file with >>. The first is killed while it writes, and started again. The second is never disturbed.
In the control each has a file of its own."""
from more import *


def test(rig):
    rig.cluster(meters=2000, shards=2)
    total = rig.send(rounds=40, Rate=20000)
    need(until(lambda: len(rig.readings()) == total, 30, 1), "the readings were not delivered")
    torn = 0
    for attempt in range(150):
        files = [rig.path("out%d.jsonl" % (n * CONTROL)) for n in (1, 2)]
        for name in files + glob.glob(rig.path("place*")):
            with contextlib.suppress(FileNotFoundError):
                os.unlink(name)

        def start(n):
            with open(files[n - 1], "a") as out:
                return rig.spawn("tail", rig.binary, "tail", "--no-follow", "--share", "%d/2" % n, "--cursors", "place%d.json" % n, stdout=out)

        for name in files:
            open(name, "w").write("{}\n")
        first, second = start(1), start(2)
        with open(files[0], "rb") as f:  # the kill comes while some write is under way
            least = random.randrange(100_000, 5_000_000)
            while first.poll() is None and not ((size := os.fstat(f.fileno()).st_size) > least and os.pread(f.fileno(), 1, size - 1) != b"\n"):
                pass
        first.kill()
        first.wait()
        time.sleep(0.2)
        need(start(1).wait() == 0 and second.wait() == 0, "tail failed: " + rig.log("tail")[-300:])
        good, bad = collections.Counter(), []
        for name in set(files):
            for line in list(open(name))[1:]:
                try:
                    r = json.loads(line)
                    good[r["shard"], r["offset"]] += 1
                except ValueError:
                    bad.append(line)
        torn += bool(bad)
        if len(good) < total or max(good.values()) > 1:
            print("  the spoilt line:", *bad, end="")
            return True, "after kill %d the file has %d of %d readings as lines, and %d twice" % (attempt + 1, len(good), total, sum(good.values()) - len(good))
        if torn >= 5:
            break
    need(torn, "no kill tore a line")
    return False, "%d kills tore a line, and the files had every reading once" % torn


main(test, 400)
