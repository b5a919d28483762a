"""Meters join, and send through two agents, while sync is stopped and paused, its server fails, nodes are killed and paused, and shards are split.
A meter joins only while sync listens, and after the server has given it the last session. Every frame must give one reading, and the last round must find no fault."""
from servers import *


def test(rig):
    seed, seconds = int(os.environ.get("SEED", 1)), int(os.environ.get("SECONDS_", 120))
    chance, faults, failing, gate = random.Random(seed), collections.Counter(), [None], threading.Lock()
    rig.init("--shards", "3")
    rig.stations(2)
    meters = rig.add_meters(150, ("full", "plain", "lean"), load=False)
    server = ThingsStack(rig, meters)
    identity, registry = server.identity, server.registry
    server.identity = lambda m: {**identity(m), "attributes": {"reweave-type": m.profile}}
    server.hook = lambda path: failing[0] if random.random() < 0.7 else None
    given = {}

    def counted(m, network):
        with rig.lock:
            out = registry(m, network)
            out["session"]["last_f_cnt_up"] = max(0, m.next - 1)
            if not network:
                given.setdefault(m.label, time.time())
            return out

    server.registry = counted
    command = [*server.sync, "--rules", rig.write("rules.csv", "type,profile\nfull,full\nplain,plain\nlean,lean\n"), "--every", "20s"]
    sync = rig.start("sync", *command)
    need(until(lambda: "round is over" in rig.log("sync"), 30), "sync made no round: " + rig.log("sync")[-300:])
    rig.load(60)
    began, exits, joins = time.time(), [], [0]

    def rejoin():
        while time.time() < began + seconds:
            m = random.choice(meters)
            with gate, rig.lock:
                if time.time() - given.get(m.label, time.time()) > 2:
                    server.join(m)
                    joins[0] += 1
            time.sleep(0.1)

    def listening(act):
        """No meter joins while sync cannot hear of that, since only the answers about announced joins are saved."""
        with gate:
            until(lambda: all(m.label in given for m in meters), 10), time.sleep(3.5)
            streams = len(server.streams)
            result = act()
            need(until(lambda: len(server.streams) > streams, 60), "sync does not listen")
            return result

    def restart(number):
        sync.send_signal(number), sync.wait(60)
        return rig.start("sync", *command)

    joiner = threading.Thread(target=rejoin, daemon=True)
    joiner.start()
    down = []
    while time.time() < began + seconds:
        fault = chance.choice("kill-nodes kill-nodes pause-node term kill pause server events once agent".split() + ["split"] * (faults["split"] < 3))
        faults[fault] += 1
        say(fault, down)
        if sync.poll() is not None:
            exits.append(sync.returncode)
            sync = rig.start("sync", *command)
        if fault == "kill-nodes":
            for n in down:
                rig.serve(n)
            down = [] if down else chance.sample([1, 2, 3], chance.randint(1, 3))
            for n in down:
                rig.nodes[n].kill(), rig.nodes[n].wait()
        elif fault in ("pause-node", "pause"):
            process = sync if fault == "pause" else rig.nodes[chance.randint(1, 3)]
            with gate:
                process.send_signal(signal.SIGSTOP), time.sleep(chance.uniform(1, 6)), process.send_signal(signal.SIGCONT), time.sleep(1)
        elif fault in ("term", "kill"):
            sync = listening(lambda: restart(signal.SIGTERM if fault == "term" else signal.SIGKILL))
        elif fault == "server":
            with gate:
                until(lambda: all(m.label in given for m in meters), 10)
                failing[0] = chance.choice([429, 500, 503])
                time.sleep(chance.uniform(1, 5))
                failing[0] = None
        elif fault == "events":
            listening(lambda: [stream.put({"error": {"message": "closed"}}) for stream in server.streams])
        elif fault == "once":
            rig.start("once", *command, "--once")
        elif fault == "agent":
            gateway = chance.choice(list(rig.agents))
            with rig.lock:
                stop(rig.agents[gateway][1]), rig.agent(gateway)
        else:
            rig.start("split", "cluster", "split", str(faults[fault] - 1))
        time.sleep(chance.uniform(1, 4))
    joiner.join(), rig.quiet()
    for n in down:
        rig.serve(n)
    rig.settle()
    until(lambda: not rig.judge(rig.delivered())[0], 90, 2)
    got = rig.delivered()
    missing, twice = rig.judge(got)
    garbage, last = [name for name in got if name not in rig.sent], rig.run(*command, "--once", "--state", "last.json")
    print(last.all[-1200:], [(name, rig.sent[name]) for name in missing[:20]])
    return missing or twice or garbage or exits or last.returncode, "seed %d: %d frames, %d joins, %d missing, %d twice, %d wrong, exits %s, the last round's status %d, faults %s, problems %s" % (
        seed, len(rig.sent), joins[0], len(missing), len(twice), len(garbage), exits, last.returncode, dict(faults), rig.problems())


main(test, 500)
