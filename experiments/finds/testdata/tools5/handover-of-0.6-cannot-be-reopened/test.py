"""A handover's counters were too high, in a cluster whose upgrade from 0.6 is not final. `--handover --reopen` says to make it final. The operator
does, and repeats the command. OLD names the program of 0.6. In the control the upgrade is final before the handover."""
from rig import *

OLD = need(os.environ.get("OLD"), "OLD is not set")


def test(rig):
    rig.init("--shards", "3", program=OLD)
    rig.stations(1)
    for n in rig.nodes:
        stop(rig.nodes[n])
        rig.serve(n)
        rig.settle()
    if CONTROL:
        rig.ok("cluster", "finalize", "--yes")
        time.sleep(3)
    meters = rig.add_meters(30, load=False)
    for m in meters:
        m.next = 51000
    rig.load_list(None, "--handover")
    for m in meters:
        m.next = 1000
    if not CONTROL:
        say(rig.run("meters", "import", "fleet.csv", "--handover", "--reopen").stderr.strip())
        rig.ok("cluster", "finalize", "--yes")
        time.sleep(3)
    rig.write("right.csv", "dev_eui,dev_addr,nwk_s_key,app_s_key,next_fcnt,profile\n" + "".join(m.row() for m in meters))
    answer = rig.run("meters", "import", "right.csv", "--handover", "--reopen")
    for m in meters * 3:
        rig.send(m)
    lacking = lambda: rig.judge(name_of(bytes.fromhex(json.loads(line)["payload"])) for line in rig.ok("tail", "--no-follow").splitlines())[0]
    until(lambda: not lacking(), 20)
    return lacking(), "%d of the 90 readings after the correction did not come. The command exited with %d, and said: %s" % (len(lacking()), answer.returncode, answer.stderr[-250:])


main(test)
