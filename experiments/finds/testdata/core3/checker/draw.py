#!/usr/bin/env python3
"""draw.py KIND SEED [EARLIER] prints the checker's flags, one a line, for a seeded script.

KIND is loss (accepted losses among three or five), back (survivors' disks put back after one), mix (the checker's own, among five), cuts (of links at two nodes of five), files (damage to single files), mixed (two releases side by side), amid (one amid a split or a change of members), grow (from three replicas to five and back, with bad disks),
or upgrade (the same on a cluster of the release EARLIER, which is upgraded, and made final only in some runs)."""
import random, sys

kind, seed = sys.argv[1], int(sys.argv[2])
r = random.Random(f"{kind}{seed}")
steps, flags = ["5s"], ["-seed", seed, "-shards", r.choice([3, 4, 6])]
def do(*s): steps.extend(s)
def soon(most=1500): return f"{1 + r.randrange(1 + r.randrange(most))}ms"

def fault(n, saved):
    """The steps that begin and end one node's trouble."""
    kinds = [("kill #", "start #"), ("kill #; wipe #", "start #"), ("kill #; wipe #", "start #"), ("pause #", "resume #"), ("isolate #", "heal"),
             ("blackout #", "start #"), ("kill #; rot # feeds", "start #; reread"), ("kill #; rot # replicas", "start #"), ("kill #; rot # tables", "start #"),
             ("kill #; wipe # feeds", "start #"), ("fill #", "free #"), ("fill #; 2s; kill #; start #", "free #"), ("slow # 1h", "blackout #; slow # 0s; start #")]
    if n in saved:
        kinds += [("kill #; restore #", "start #"), ("kill #; restore #; forget #", "start #")] * 3 + [("kill #; restore # feeds", "start #")]
    return [s.replace("#", str(n)) for s in r.choice(kinds)]

def trouble(nodes, count, saved):
    faults = [fault(n, saved) for n in r.sample(nodes, count)]
    for f in faults: do(f[0], soon())
    do(soon(7000))
    r.shuffle(faults)
    for f in faults: do(f[1], soon())

def save(nodes, saved):
    for n in nodes:
        do(f"pause {n}; backup {n}; resume {n}; ready")
        saved.add(n)

def loss(nodes, put_back=False):
    kept = r.sample(nodes, 1 if len(nodes) == 3 else r.choice([1, 2, 2, 2]))
    gone = [n for n in nodes if n not in kept]
    r.shuffle(gone)
    do("excuse", "losing", "600ms")
    if r.random() < .5: do(r.choice(["split some", "split some", "split"]), r.choice([soon(), "await splitting", "await sealed"]))
    undo = []
    how = r.randrange(4)
    if how == 0 and len(kept) == 2:  # cut off together
        do(*[f"cut {a} {b}; cut {b} {a}" for a in kept for b in gone])
    elif how < 3:
        for n in kept:
            f = r.choice([("isolate #", "heal"), ("isolate #", "heal"), ("deaf #", "heal"), ("mute #", "heal"), ("pause #", "resume #"), ("kill #", "start #"), ("blackout #", "start #"), ("1ms", "1ms")])
            do(f[0].replace("#", str(n)), soon())
            undo.append(f[1].replace("#", str(n)))
    do(soon(4000))
    for n in gone: do(f"kill {n}", soon(300))
    do("1s", "lost", "heal", *undo)
    if len(kept) == 2 and r.random() < .3: do(f"kill {kept[0]}; rot {kept[0]} feeds; start {kept[0]}; reread")
    if put_back: do(*[f"kill {n}; backup {n}; start {n}" for n in kept], "1s")
    do("2s", "insist cluster accept-loss --yes")
    if r.random() < .4:
        n = r.choice(kept)
        do(soon(), f"{r.choice(['kill', 'blackout'])} {n}", f"start {n}", "3s", "reweave cluster accept-loss --yes")
    do("insist credential admit --all")
    for n in gone: do(f"wipe {n}; start {n}", soon())
    do("insist cluster recovered --yes --force")
    do(*[f"reweave cluster discard {n} --yes" for n in kept], "settled", "excused", "3s")
    if put_back:  # the survivors' disks from just before the loss was accepted, while some other nodes restart
        do("excuse", *[f"kill {n}; restore {n}; forget {n}" for n in kept], *[f"{r.choice(['kill', 'blackout'])} {n}" for n in gone[:r.randrange(len(gone) + 1)]])
        down = [int(s.split()[1]) for s in steps[-len(gone):] if s.startswith(("kill", "blackout")) and ";" not in s] + kept
        for n in r.sample(down, len(down)): do(f"start {n}", soon(3000))
        do("8s", *[f"reweave cluster discard {n} --yes" for n in kept], "settled", "excused")

if kind == "mix":  # the checker draws the script
    more = r.choice([["-wild", "-erase", "-ext4"], ["-joiners", "-lag", "10s", "-serve", "--history 1m"], ["-zones", 3, "-erase", "-agents", 2, "-backlogs"], ["-wild", "-hoard", "-ballast", 10000]])
    print(*flags, "-mix", "-nodes", 6, "-replicas", 5, "-disk", "900m", "-for", "80s", "-passes", "15s", *more, sep="\n")
    sys.exit()
elif kind == "back":
    size = r.choice([3, 5, 5])
    flags += ["-nodes", size, "-replicas", size, "-for", "60s"]
    loss(list(range(1, size + 1)), True)
elif kind == "loss":
    size = r.choice([3, 5, 5, 5])
    nodes = list(range(1, size + 1))
    flags += ["-nodes", size, "-replicas", size, "-for", "65s"]
    loss(nodes)
    if r.random() < .5: trouble(nodes, size // 2, set()); do("settled", "2s")
    loss(nodes)
elif kind == "files":
    size = r.choice([3, 3, 5])
    nodes = list(range(1, size + 1))
    bad = nodes[:size // 2]
    flags += ["-nodes", size, "-replicas", size, "-for", "70s", "-erase", "-ballast", "20000"]
    for i in range(12):
        do("lap")
        if i % 3 == 0: do(*[f"stop {n}; backup {n}; start {n}; ready" for n in bad], "2s")
        if i == 2 and r.random() < .5: do("split some", "settled")
        for n in bad:
            spoil = "; ".join(f"spoil {n} {r.randrange(10**6)}" for _ in range(r.choice([1, 2])))
            do(r.choice(["stop #; @; start #", "stop #; @; start #", "kill #; @; start #", "blackout #; @; start #"]).replace("#", str(n)).replace("@", spoil))
        do("ready")
        do(*[f"stop {n}; start {n}; ready" for n in r.sample(nodes[size // 2:], 2)])
elif kind == "cuts":
    nodes = list(range(1, r.choice([5, 5, 6]) + 1))
    flags += ["-nodes", len(nodes), "-replicas", 5, "-for", "70s"]
    for _ in range(4):
        do("lap")
        undo = []
        for a in r.sample(nodes, 2):
            if r.random() < .3:
                f = fault(a, set())
                do(f[0]); undo.append(f[1])
            else:
                do(*[f"cut {a} {b}; cut {b} {a}" for b in r.sample([n for n in nodes if n != a], r.choice([1, 2, 3]))])
            do(soon(3000))
        do("16s", "heal", *undo, "ready")
elif kind == "mixed":
    size = r.choice([3, 5])
    nodes, saved = list(range(1, size + 1)), set()
    flags += ["-nodes", size, "-replicas", size, "-for", "70s", "-erase", "-earlier", sys.argv[3]]
    for i in range(10):
        n, a, b = r.choice(nodes), *r.sample(nodes, 2)
        do("lap", f"stop {n}; {r.choice(['upgrade', 'upgrade', 'downgrade'])} {n}; start {n}; ready")
        if i == 1: save(r.sample(nodes, 2), saved)
        if r.random() < .3: do("split some", soon())
        if r.random() < .3: do(f"cut {a} {b}; cut {b} {a}; 8s; heal")
        else: trouble(nodes, size // 2, saved)
        do("settled")
elif kind == "amid":
    what = r.choice(["split", "split", "grow", "grow", "shrink", "drain", "add"])
    size, replicas, losing = r.choice({"split": [(3, 3, 2), (5, 5, 3), (5, 5, 4), (4, 3, 2)], "grow": [(5, 3, 2)], "shrink": [(5, 5, 2)],
                                       "drain": [(4, 3, 2), (6, 5, 3)], "add": [(3, 3, 2), (5, 5, 3)]}[what])
    nodes = list(range(1, size + 1))
    flags += ["-nodes", size, "-replicas", replicas, "-for", "45s", "-rtt", r.choice(["100ms", "250ms"])]
    if what in ("split", "drain", "add") and replicas == 3 and r.random() < .4:  # at level 5
        flags += ["-earlier", sys.argv[3]]
        for n in nodes: do(f"stop {n}; upgrade {n}; start {n}; ready")
    gone = r.sample(nodes, losing)
    if what == "add": nodes.append(size + 1)
    kept = [n for n in nodes if n not in gone]
    do("excuse", "losing", "600ms", {"split": "split; await " + r.choice(["sealed", "splitting"]), "grow": "replicas 5", "shrink": "replicas 3", "drain": f"drain {size}", "add": "add"}[what])
    do(soon(300) if what == "split" else f"{r.randrange(4000)}ms")
    if r.random() < .7: do(*[f"unplug {n}" for n in kept], f"{r.randrange(4000)}ms")
    do(*[f"kill {n}" for n in gone], "1s", "lost", "heal", "rtt 2ms", "4s", "reweave cluster accept-loss --yes", "3s", "reweave cluster accept-loss --yes", "insist credential admit --all")
    do(*[f"wipe {n}; start {n}" for n in gone], "5s", "reweave cluster accept-loss --yes", "reweave cluster recovered --yes --force", "3s")
    do(*[f"reweave cluster discard {n} --yes" for n in kept], "reweave cluster recovered --yes --force", "settled", "excused")
else:
    nodes, saved = list(range(1, r.choice([5, 5, 6]) + 1)), set()
    flags += ["-nodes", len(nodes), "-for", "90s", "-erase", "-backlogs"]
    if kind == "upgrade":
        flags += ["-earlier", sys.argv[3]]
        for n in r.sample(nodes, len(nodes)): do(f"{r.choice(['stop', 'kill'])} {n}; upgrade {n}; start {n}; ready")
    save(r.sample(nodes, 3), saved)
    if kind == "upgrade":
        do("split some"); trouble(nodes, 1, saved); do("settled", "insist cluster finalize --yes"); trouble(nodes, 1, saved); do("settled")
    for _ in range(2):
        if r.random() < .4: do("split some")
        do("replicas 5", soon()); trouble(nodes, 1, saved)
        do("insist cluster replicas 5", "settled")
        for _ in range(2):
            if r.random() < .5: do("split some", r.choice([soon(), "await splitting", "await sealed"]))
            trouble(nodes, 2, saved); do("settled", "lap")
        do("replicas 3", soon()); trouble(nodes, 1, saved); do("insist cluster replicas 3", "settled", "lap")
print(*flags, "-disk", "900m", "-passes", "15s", "-script", "; ".join(steps), sep="\n")
