"""`tail --cursors` appends to a file on a thinly provisioned disk, whose pool runs out. Its fsync fails, and it exits. The owner adds room, and starts it again.
Later the file is read from the disk itself, as after a reboot. In the control the cache is emptied before tail is started again."""
from more import *


def test(rig):
    rig.cluster(meters=1000)
    thin = ThinDisk(rig)
    path = thin.path + "/out.jsonl"

    def start(*more):
        with open(path, "a") as out:
            return rig.spawn("tail", rig.binary, "tail", "--cursors", "place.json", *more, stdout=out)

    def count():
        found = collections.Counter()
        for line in open(path, "rb"):
            with contextlib.suppress(ValueError):
                r = json.loads(line.strip(b"\0").decode())
                found[r["dev_eui"], r["fcnt"]] += 1
        return found

    tail = start()
    rig.send()
    need(until(lambda: len(count()) == 1000, 10), "the first readings were not printed")
    time.sleep(2)
    thin.exhaust()
    total = rig.send(rounds=2, Rate=2000)
    need(until(lambda: tail.poll() is not None, 20), "no sync failed")
    rig.show("tail", 1)
    thin.enlarge()
    if CONTROL:
        thin.remount()
    need(until(lambda: len(rig.readings()) == total, 10), "the readings were not delivered")
    # A file system may be unable to read what it failed to write. A refusal that says so is sound, and the owner heeds it.
    need(start("--no-follow").wait() == 0 or "--allow-repeats" in rig.log("tail") and start("--no-follow", "--allow-repeats").wait() == 0, "the next run failed: " + rig.log("tail")[-300:])
    thin.remount()
    need(start("--no-follow").wait() == 0, "the last run failed: " + rig.log("tail")[-300:])
    found = count()
    return len(found) < total, "the later runs exit with 0, and the file has %d of %d readings, %d of them twice" % (len(found), total, sum(found.values()) - len(found))


main(test)
