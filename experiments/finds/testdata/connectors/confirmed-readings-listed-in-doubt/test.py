"""A Go subscriber's handler has failed on 1,030 separate batches of a shard, and nobody has settled those. `tail --subscription` then prints and confirms
5,000 readings or more without a fault, and the handler fails once more. In the control it has failed on only 100 batches before."""
from more import *


def test(rig):
    rig.cluster(meters=500, shards=1)
    aid(rig)
    rig.order(wait=False, Meters=500, Rounds=100000, Rate=1000)

    def stumble(times):
        done = subprocess.run([aid(rig), "stumble", "consumer-ops.pem", "ops", str(times)], cwd=rig.dir, capture_output=True, text=True)
        need(done.returncode == 0, done.stderr[-300:])
        return {offset for what, a, b in map(str.split, done.stdout.splitlines()) if what == "failed" for offset in range(int(a), int(b))}

    failed = stumble(100 if CONTROL else 1030)
    time.sleep(6)
    printed = {json.loads(line)["offset"] for line in rig.ok("tail", "--subscription", "ops", "--no-follow").splitlines()}
    failed |= stumble(1)
    rig.ok("tail", "--subscription", "ops", "--no-follow")  # the next holder's start lists that batch
    replayed = {json.loads(line)["offset"] for line in rig.ok("consumers", "replay", "ops").splitlines()}
    need(failed <= replayed, "readings on which the handler failed are not in doubt")
    again = len(replayed & printed)
    return again > 0, "%d spans are in doubt, and their replay repeats %d of the %d readings that tail had printed and confirmed" % (len(rig.doubts("ops")), again, len(printed))


main(test, 400)
