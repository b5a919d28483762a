"""After a backup, each meter has its own order of up to three changes, and sends a reading before the first and after each. R is a removal, E an erasure,
B a return with the same keys, J an import of new keys, and S a `meters set` of another length. The site is lost, and the operator does what `restore` prints.
In the control no meter changes its length or gets new keys."""
import datetime, itertools
import rig as library
from rig import *

sizes, whole = {}, payload_of
library.payload_of = lambda name: whole(name)[:sizes.get(name)]
KEYS = "dev_eui,dev_addr,nwk_s_key,app_s_key,next_fcnt,profile"


def possible(plan):
    return not any(change in ("RS" if before in "RE" else "B") for before, change in zip("J" + plan, plan))


def test(rig):
    rig.init("--shards", "3")
    rig.stations(1)
    plans = [plan for n in (1, 2, 3) for plan in map("".join, itertools.product("REB" if CONTROL else "REBJS", repeat=n)) if possible(plan)]
    meters = rig.add_meters(len(plans), ("full", "lean"), load=False)
    for m, plan in zip(meters, plans):
        m.plan, m.live, m.sizes, m.owed = plan, True, [40], []
    rig.load_list(meters, "--reading-bytes", "40")
    rig.ok("consumers", "register", "billing")
    rig.ok("backup", "prod.backup")

    def send():
        time.sleep(2)
        for m in meters:
            if m.live:
                sizes["%s #%d" % (m.label, m.next)] = m.sizes[-1]
                m.owed.append(rig.send(m))
        time.sleep(2)

    def wrong():
        got = collections.Counter(name_of(bytes.fromhex(json.loads(line)["payload"])) for line in rig.ok("tail", "--no-follow").splitlines())
        owed = collections.Counter(name for m in meters for name in m.owed)
        return [m.plan for m in meters for name in m.owed if name not in got] + list(got - owed)

    calls = []
    send()
    for step in range(3):
        for m in meters:
            change, more = m.plan[step:step + 1], []
            if not change:
                continue
            if change in "RE":
                call = ["remove" if change == "R" else "erase", m.eui]
                m.owed = m.owed if change == "R" else []
            elif change == "S":
                more = ["--other-formats", " ".join("%d@1" % size for size in m.sizes)]
                m.sizes.append(28 + 2 * step)
                call = ["set", m.eui, "--reading-bytes", str(m.sizes[-1])]
            else:
                if change == "J":
                    m.join()
                call = ["import", rig.write("%d.csv" % len(calls), KEYS + "\n" + m.row()), "--reading-bytes", str(m.sizes[-1])]
            rig.ok("meters", *call)
            m.live = change not in "RE"
            if not m.live:
                more = ["--at", datetime.datetime.now(datetime.timezone.utc).isoformat()]
            is_between = step == 1 and m.plan[0] in "RE" and m.plan[-1] in "RE"
            calls.append((call, more, is_between))
        send()
    need(until(lambda: not wrong(), 20), "the first cluster lacks readings")
    rig.lose()

    advice = rig.ok("restore", "prod.backup", "prod2", "--accept-repeats")
    in_order, keeps_lengths = "in their order" in advice, "--other-formats" in advice
    rig.up("prod2")
    rig.ok("credential", "admit", "--all")
    for call, more, is_between in calls:
        if in_order or call[0] in ("remove", "erase") or is_between:
            rig.ok("meters", *call, *(more if keeps_lengths or call[0] != "set" else []))
    rig.load_list([m for m in meters if m.live])
    for call, _, _ in calls:
        if call[0] == "set" and not in_order:
            rig.run("meters", *call)  # which fails for a meter that has gone
    rig.ok("cluster", "recovered", "--yes")
    rig.all_resent()
    send()
    until(lambda: not wrong(), 15)
    found = wrong()
    return found, "of %d readings, %d are lost or should not have come: %s" % (sum(len(m.owed) for m in meters), len(found), " ".join(found))


main(test)
