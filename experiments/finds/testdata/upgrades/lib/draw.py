"""Prints a seeded script for core2/checker: nodes go from 0.6 to this release and back, with faults between, and the upgrade is made final under a fault.

usage: draw.py SEED [NODES]
"""
import random, sys

rng, count = random.Random(int(sys.argv[1])), int((sys.argv + [3])[2])
new, steps = set(), ["4s"]


def fault():
    n, m = rng.sample(range(1, count + 1), 2)
    begin, end = rng.choice([("kill N", "start N"), ("pause N", "resume N"), ("isolate N", "heal"), ("cut N M; cut M N", "heal"), ("cut N M; cut M N", "heal"),
                             ("deaf N", "heal"), ("kill N; wipe N", "start N"), ("kill N; forget N", "start N"), ("split some; kill N", "start N"), ("save; reset N", "heal")])
    return [s.replace("N", str(n)).replace("M", str(m)) for s in (begin, end)]


def swap(n):
    new.symmetric_difference_update({n})
    steps.extend(["%s %d" % ("upgrade" if n in new else "downgrade", n), "%s %d" % (rng.choice(["stop", "stop", "kill"]), n)])
    if rng.random() < 0.2:
        steps.append("wipe %d" % n)
    steps.extend(["start %d" % n, "ready"])


for _ in range(5):
    old = sorted(set(range(1, count + 1)) - new)
    swap(rng.choice(old if old and (not new or rng.random() < 0.65) else sorted(new)))
    begin, end = fault()
    steps += [begin, "%dms" % rng.randint(1000, 7000), end, "ready"]
for n in sorted(set(range(1, count + 1)) - new):
    swap(n)
begin, end = fault()
steps += ["insist cluster finalize --yes", begin, "4s", end, "settled"]
print("; ".join(steps))
