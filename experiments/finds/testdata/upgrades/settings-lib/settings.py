"""Imports, sets, re-keys and removes meters at random, and compares `meters export` with the rules of docs/meters.md.

usage: settings.py BINARY SOURCE. SEED and STEPS choose the run. NODES and COMMANDS are letters, n for this release and o for the one that OLD names.
PENDING says which pending sessions there are: none, only those that are then used, or any.
"""
import csv, hashlib, io, os, random, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "tools", "lib"))
from rig import *

VALUES = dict(profile=["plain", "full", "lean", "strong"], fport=["1", "2", "7"], confirmed=["true", "false"], adr=["true", "false"], reading_bytes=["40", "24"],
              other_formats=["none", "96@3+confirmed+adr", "12@4+unconfirmed+no-adr"], type=["a", "b", "c"], interval=["none", "15m0s", "1h0m0s"], frame_version=["1", "2"])
NEW = dict(profile="plain", fport="1", confirmed="false", adr="false", reading_bytes="40", other_formats="none", type="", interval="none", frame_version="1")


def session(m):
    return hashlib.sha256(bytes.fromhex("%s%08x%s" % (m.eui, m.addr, m.nwk))).hexdigest()[:16]


def settings_in(row):
    got = {k: row[k] for k in NEW}
    got["interval"], text = got["interval"] or "none", got["other_formats"]
    if text:
        confirmed = "+confirmed" in text or "+unconfirmed" not in text and got["confirmed"] == "true"
        adr = "+adr" in text or "+no-adr" not in text and got["adr"] == "true"
        text = text.split("+")[0] + ("+confirmed" if confirmed else "+unconfirmed") + ("+adr" if adr else "+no-adr")
    got["other_formats"] = text or "none"
    return got


def test(rig):
    rng, programs = random.Random(int(os.environ.get("SEED", 1))), dict(n=rig.binary, o=os.environ.get("OLD"))
    nodes, pendings = os.environ.get("NODES", "nnn"), os.environ.get("PENDING", "any")
    rig.init(program=programs["o" if "NODES" in os.environ else "n"])
    for n, letter in enumerate(nodes, 1):
        if letter == "n" and "NODES" in os.environ:
            stop(rig.nodes[n]), rig.serve(n), rig.settle()
    meters, model, live, offered, past, wrong = [Meter(i) for i in range(300)], {}, set(), {}, collections.defaultdict(list), collections.Counter()
    some = lambda p, names=VALUES: {k: rng.choice(VALUES[k]) for k in names if rng.random() < p}
    for step in range(int(os.environ.get("STEPS", 60))):
        op, chosen = rng.choice(["import"] * 4 + ["set"] * 2 + ["remove"]), rng.sample(meters, 60)
        program = programs[rng.choice(os.environ.get("COMMANDS", "n"))]
        if op == "remove":
            chosen = [m for m in chosen if m.eui in live and (pendings != "used" or m.eui not in offered)][:20]
            if chosen:
                rig.ok("meters", "remove", *[m.eui for m in chosen], program=program)
            for m in chosen:
                live.discard(m.eui), offered.pop(m.eui, None), past[m.eui].append("remove")
            continue
        flags, rules = some(0.1, set(VALUES) - {"other_formats"}), {}
        args = ["--%s=%s" % (k.replace("_", "-"), v) for k, v in flags.items()]
        if rng.random() < 0.3:
            rules = {t: dict(some(0.4, set(VALUES) - {"type"}), profile=rng.choice(VALUES["profile"])) for t in "ab"}
            columns = [k for k in VALUES if k != "type"]
            args += ["--rules", rig.write("rules.csv", "type,%s\n" % ",".join(columns) + "".join(",".join([t] + [r.get(k, "") for k in columns]) + "\n" for t, r in rules.items()))]
        text, after, density = "dev_eui,dev_addr,nwk_s_key,app_s_key,next_fcnt,pending_dev_addr,pending_nwk_s_key,pending_app_s_key," + ",".join(VALUES) + "\n", {}, rng.choice([0.05, 0.15, 0.5])
        for m in chosen:
            if op == "set" and m.eui not in live:
                continue
            cells, was, how = some(density), model.get(m.eui, NEW), op
            given = {**flags, **rules.get(cells.get("type") or flags.get("type") or was["type"], {}), **cells}
            if op == "import" and not {"profile"} & {*flags, *cells}:
                cells.pop("other_formats", None)
                given = {**flags, **rules.get(cells.get("type") or flags.get("type") or was["type"], {}), **cells}
            if "profile" not in given and op == "import":
                if "NODES" in os.environ and {"fport", "confirmed", "adr"} & set(given):
                    cells["profile"] = given["profile"] = "full"
            if op == "import" and rng.random() < 0.3:
                if m.eui in offered and (rng.random() < 0.7 or pendings == "used"):
                    m.__dict__.update(offered.pop(m.eui).__dict__)
                    how += " confirm"
                else:
                    m.joins += 1000
                    m.join(), offered.pop(m.eui, None)
                    how += " join"
            pending = ",,"
            if op == "import" and pendings != "none" and rng.random() < 0.2:
                if m.eui not in offered:
                    m.joins += 1000
                    offered[m.eui] = copy.copy(m)
                    offered[m.eui].join()
                pending, how = "0x%08x,%s,%s" % (offered[m.eui].addr, offered[m.eui].nwk, offered[m.eui].app), how + " pending"
            text += "0x%s,0x%08x,%s,%s,%d,%s,%s\n" % (m.eui, m.addr, m.nwk, m.app, rng.choice([0, 5]), pending, ",".join(cells.get(k, "") for k in VALUES))
            after[m.eui] = {**was, **given}
            for flag, words in ("confirmed", dict(true="+confirmed", false="+unconfirmed")), ("adr", dict(true="+adr", false="+no-adr")):
                if "other_formats" not in given:  # a flag that equalled the usual one follows it
                    after[m.eui]["other_formats"] = after[m.eui]["other_formats"].replace(words[was[flag]], words[after[m.eui][flag]])
            past[m.eui].append((how, given))
        done = rig.run("meters", *(["import"] if op == "import" else ["set", "--list"]), rig.write("list.csv", text), *args, program=program)
        need(done.returncode == 0 or op == "set" and "nothing was set" in done.all, done.all[-400:])
        if done.returncode:
            continue
        model.update(after), live.update(after)
        rows = {row["session"]: row for row in csv.DictReader(io.StringIO(rig.ok("meters", "export")))}
        for m in meters:
            for which, s in ("current", m), ("pending", offered.get(m.eui)):
                if m.eui not in after or not s:
                    continue
                row = rows.get(session(s))
                differs = ["absent"] if not row else ["superseded"] if row["superseded"] == "true" else [k for k in NEW if (k != "frame_version" or pendings == "none") and settings_in(row)[k] != model[m.eui][k]]
                if differs:
                    kind = (which, past[m.eui][-1][0], *differs)
                    wrong[kind] += 1
                    if wrong.total() <= 8:
                        say(kind, "has", row and {k: row.get(k) for k in differs}, "after", past[m.eui][-5:])
                    if row and which == "current":
                        model[m.eui] = settings_in(row)
    return wrong, "%d differences" % wrong.total()


main(test)
