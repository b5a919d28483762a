"""Six devices get new AppSKeys while they are disabled, and the operator confirms that without saying when. Their earlier frames wait.
STORY names what happens before the answer, after which every reading must come, once and with its own payload.

  far      Each meter sends 900 more readings, all nodes are killed, and the shards split. This is the default.
  typo     The confirmed keys were mistyped, and are corrected by a second confirmation.
  restore  The cluster is lost, and restored from a backup.
  join     The meters join again.
  mixed    The cluster begins on the release that OLD names, and one of its nodes stays on that while a first change is confirmed.

The control answers with the confirmation."""
import copy
from servers import *

STORY = os.environ.get("STORY", "far")


def test(rig):
    old = need(os.environ.get("OLD"), "OLD must name release 0.6") if STORY == "mixed" else None
    rig.init("--shards", "3", program=old)
    rig.stations(1)
    meters = rig.add_meters(6)
    server, keys = ChirpStack(rig, meters), []
    confirm = [*server.sync, *["--confirm-keys=%s/%s" % (server.APP, m.eui) for m in meters]]

    def arrive(names):
        return until(lambda: set(names) <= set(rig.delivered()), 60, 1)

    def send(each):
        return [rig.send(m) for m in meters * each]

    def change(label):
        for m in meters:
            keys.append(m.app)
            m.app = key(m.label + label)

    def restart(*nodes):
        for n in nodes:
            rig.nodes[n].kill()
            rig.nodes[n].wait()
        for n in nodes:
            rig.serve(n)
        rig.settle()

    def is_named():
        return until(lambda: "troubled_meters" in rig.problems(), 40, 1)

    need(arrive(send(3)), "the first readings did not come")
    if old:
        restart(1)
        restart(2)
        for flags in [], ["--old-key-wrong"]:
            change(" mixed %s" % flags)
            rig.run(*server.sync, "--once")
            suspended = send(3)
            refused = rig.run(*confirm, "--old-key-below", "3")
            if refused.returncode == 0 or "finalize" not in refused.all:
                return True, "a counter was not refused before the upgrade was final: " + refused.all
            rig.ok(*confirm, *flags)
            if not arrive(suspended):
                return True, "a mixed cluster did not deliver a confirmed session's frames"
        change(" across the upgrade")
        rig.run(*server.sync, "--once")
        suspended = send(3)
        restart(3)
        rig.ok("cluster", "finalize", "--yes")
        rig.ok(*confirm, "--old-key-wrong")
        if not arrive(suspended):
            return True, "the frames of a suspension from before the upgrade did not come"

    server.disabled = {m.eui for m in meters}
    rig.ok(*server.sync, "--once")
    time.sleep(2)
    waiting = send(5)
    time.sleep(3)
    answer = ["--old-key-until", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())]
    change(" second")
    waiting += send(5)
    time.sleep(2)
    if STORY == "typo":
        server.meters = {m.eui: copy.copy(m) for m in meters}
        for m in server.meters.values():
            m.app = key(m.label + " mistyped")
    server.disabled = set()
    rig.run(*server.sync, "--once")
    rig.ok(*confirm, *(answer if CONTROL else []))
    if STORY == "typo":
        server.meters = {m.eui: m for m in meters}
        rig.run(*server.sync, "--once")
        rig.ok(*confirm, "--old-key-wrong")
    need(arrive(send(2)), "the readings under the new keys did not come")
    unnamed = [] if CONTROL or is_named() else ["after the confirmation"]

    answering = meters
    if STORY == "far":
        for _ in range(9):
            later = send(100)
            if not arrive(later):
                lacking = sorted(set(later) - set(rig.delivered()))
                say(rig.run("status").all, rig.log("agent-" + next(iter(rig.agents)))[-1500:])
                say(collections.Counter(json.loads(line).get("reason") for line in rig.ok("tail", "--audit", "--no-follow").splitlines()))
                return True, "%d later readings did not come: %s" % (len(lacking), lacking[:20])
        restart(1, 2, 3)
        unnamed += [] if CONTROL or is_named() else ["after a restart"]
        rig.ok("cluster", "split")
        unnamed += [] if CONTROL or is_named() else ["after a split"]
    elif STORY == "join":
        answering = [copy.copy(m) for m in meters]
        for m in meters:
            m.join()
        rig.ok(*server.sync, "--once")
        need(arrive(send(3)), "the new sessions' readings did not come")
        unnamed += [] if CONTROL or is_named() else ["after a join"]
    earlier = []
    if STORY == "restore":
        rig.ok("credential", "issue", "consumer", "billing")
        rig.ok("backup", "prod.backup")
        earlier = rig.delivered()
        rig.lose()
        say(rig.ok("restore", "prod.backup", "prod2", "--accept-repeats"))
        rig.up("prod2")
        rig.open()
        rig.all_resent()
        unnamed += [] if CONTROL or is_named() else ["after a restore"]

    in_clear = [path for path in glob.glob(rig.path("**"), recursive=True) if os.path.isfile(path) and not path.endswith(".csv")
                for data in [open(path, "rb").read()] if any(bytes.fromhex(k) in data or k.encode() in data for k in keys)]
    say(rig.load_list(answering, *answer))
    until(lambda: not rig.judge(earlier + rig.delivered())[0], 45, 1)
    got = rig.delivered()
    lacking, twice, garbage = rig.judge(earlier + got)[0], rig.judge(got)[1], [name for name in got if name.startswith("garbage")]
    stays = not lacking and not until(lambda: "troubled_meters" not in rig.problems(), 20, 1)
    return lacking or twice or garbage or unnamed or in_clear or stays, "of %d readings %d are lacking %s, %d came twice and %d as garbage; status named no meter %s, and still does: %s; old keys lie in the clear in %s" % (
        len(rig.sent), len(lacking), lacking[:6], len(twice), len(garbage), unnamed, stays, in_clear)


main(test)
