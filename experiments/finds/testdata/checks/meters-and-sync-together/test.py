"""Meters go through wrong and stale lists, disablings, joins, changes of AppSKey, leaks and erasures, between kills, wipes,
splits and a restore. Every frame is then sent again. OLD names release 0.6's program, with which the cluster begins. SEED chooses the story."""
import copy
from servers import *

OLD, dice = os.environ.get("OLD"), random.Random(int(os.environ.get("SEED", 1)))


def test(rig):
    rig.init("--shards", "2", program=OLD)
    rig.stations(1)
    frames, push = [], rig.push
    rig.push = lambda *a: (frames.append(a), push(*a))
    meters = rig.add_meters(48, load=False)
    for m in meters:
        m.next, m.story = dice.choice([0, 7, 300, 20000]), []
    rig.load_list()
    server = ChirpStack(rig, meters)
    barred, erased, optional, leaked, wrong = set(), set(), set(), [], []
    final = not OLD

    def retry(*args):
        done = []
        need(until(lambda: done.append(rig.run(*args)) or done[-1].returncode == 0, 60, 1), " ".join(args[:2]) + done[-1].all[-500:] if done else "")

    def send(ms, n=2):
        return {rig.send(m) for m in list(ms) * n}

    def round_():
        time.sleep(1.5)
        until(lambda: "unavailable" not in rig.run(*server.sync, "--once").all.lower(), 30)
        time.sleep(1.5)

    def listed(ms, counter):
        rows = [copy.copy(m) for m in ms]
        for m in rows:
            m.next = counter(m.next)
        rig.load_list(rows)

    def restart(n, wipe=False, program=None):
        rig.nodes[n].kill()
        rig.nodes[n].wait()
        if wipe:
            shutil.rmtree(rig.path("%s/node%d/data" % (rig.home, n)))
        rig.serve(n, program)
        rig.settle(120)

    def act(fault):
        dice.shuffle(meters)
        high, stale, missed, rejoin, rekey, leak, both, erase = groups = [meters[i::8] for i in range(8)]
        erase = erase[:2]
        for name, group in zip("high stale missed rejoin rekey leak both erase".split(), groups):
            for m in group:
                m.story.append(name)
        send(meters)
        time.sleep(1.5)
        if final:
            listed(high + both, lambda n: n + dice.choice([129, 200, 5000, 2000000]))
        for m in stale:
            m.next += dice.choice([130, 400])
        listed(stale, lambda n: n)
        listed(stale, lambda n: max(1, n - dice.choice([129, 300, 1000])))
        for m in missed:
            m.join()
        early = send(high + stale + missed + both)
        server.disabled = {m.eui for m in missed + rejoin + rekey + leak + both}
        round_()
        if final:
            names = {n for n in early if any(n.startswith(m.label + " ") for m in missed)}
            wrong.extend("late " + n for n in until(lambda: names <= set(rig.delivered()), 20) == False and names - set(rig.delivered()) or [])
        quiet = send(missed + rejoin + rekey + both)
        for m in rejoin:
            m.join()
        quiet |= send(rejoin)
        retry("meters", "remove", *[m.eui for m in leak])
        time.sleep(1)
        leaked.extend(copy.copy(m) for m in leak)
        barred.update(send(leaked))
        round_()
        fault()
        wrong.extend("while disabled " + n for n in quiet & set(rig.delivered()))
        for m in leak + (rejoin if final else []):
            m.join()
        changed = rekey + both if final else []
        time.sleep(1)
        changed_at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        for m in changed:
            m.app = key(m.app)
        send(changed + rejoin)
        round_()
        for m in erase:
            erased.update(n for n in rig.sent if n.startswith("m%d." % m.number) and n not in barred)
            retry("meters", "erase", m.eui, "--yes")
        server.disabled = set()
        round_()
        if changed:
            retry(*server.sync, "--old-key-until", changed_at, *["--confirm-keys=%s/%s" % (server.APP, m.eui) for m in changed])
        time.sleep(6 if erase else 0)
        rig.load_list()
        send(meters)
        barred.update(send(leaked))

    def judge(when):
        until(lambda: not set(rig.judge(rig.delivered())[0]) - barred - erased, 30, 2)
        got = rig.delivered()
        missing, twice = rig.judge(got)
        found = dict(missing=sorted(set(missing) - barred - erased), twice=twice, garbage=[n for n in got if n.startswith("garbage")], leaked=sorted(barred & set(got)), erased=sorted(erased & set(got)))
        say(when, len(rig.sent), "sent", len(got), "delivered", {k: (len(v), v[:12]) for k, v in found.items() if v}, rig.problems(), wrong[:6])
        for m in meters:
            if any(n.startswith("m%d." % m.number) for v in found.values() for n in v):
                say("  ", m.label, m.profile, m.next, m.story)
        wrong.extend(k for k, v in found.items() if v)

    def again():
        for f in list(frames):
            push(*f)
        time.sleep(6)

    if OLD:
        restart(1)
        restart(2)
        act(lambda: restart(1, program=OLD))
        judge("beside 0.6")
        act(lambda: (restart(1), restart(3)))
        judge("at level 5")
        retry("cluster", "finalize", "--yes")
        final = True
        time.sleep(3)
    act(lambda: retry("cluster", "split"))
    judge("after a split")
    act(lambda: (restart(2), restart(3, wipe=True)))
    again()
    judge("after a kill, a wipe and all frames again")
    for n in rig.nodes:
        before = sorted(json.dumps(r, sort_keys=True) for r in rig.readings())
        rig.nodes[n].kill()
        rig.nodes[n].wait()
        if before != sorted(json.dumps(r, sort_keys=True) for r in rig.readings()):
            wrong.append("the feeds differ without node %d" % n)
        rig.serve(n)
        rig.settle(120)

    def restore():
        rig.ok("backup", "prod.backup")
        seen = rig.delivered()
        rig.lose()
        rig.ok("restore", "prod.backup", "prod2", "--accept-repeats")
        rig.up("prod2")
        rig.ok("credential", "admit", "station", *rig.agents)
        round_()
        say(rig.run("cluster", "recovered", "--yes").all[-300:])
        rig.all_resent()
        inner, kept = rig.delivered, set(rig.delivered())
        rig.delivered = lambda: [n for n in seen if n not in kept and n not in erased] + inner()

    act(restore)
    again()
    judge("after a restore and all frames again")
    logs = "".join(open(f, errors="replace").read() for f in glob.glob(rig.path("*node*.log")))
    wrong.extend(w for w in ("panic", "invariant") if w in logs)
    return wrong, "%d readings; wrong: %s" % (len(rig.sent), wrong[:10])


main(test, 700)
