"""ChirpStack has mistyped AppSKeys for three devices. The operator disables them to stop the garbage, corrects the keys
after a round, enables them and confirms the change. The meters have had the right keys all along.
The confirmation is that of release 0.6. If it asks what the old keys were, the operator answers, and every reading must then come.
In the control the keys are corrected before the meters send, so that no round sees the wrong ones afterwards."""
import copy
from servers import *


def test(rig):
    rig.init("--shards", "3")
    rig.stations(1)
    meters = rig.add_meters(3, load=False)
    listed = [copy.copy(m) for m in meters]
    for m in listed:
        m.app = key(m.label + " mistyped")
    rig.load_list(listed)
    server = ChirpStack(rig, listed)
    server.disabled = {m.eui for m in meters}
    rig.ok(*server.sync, "--once")
    if CONTROL:
        server.meters = {m.eui: m for m in meters}
    time.sleep(2)
    for m in meters * 10:
        rig.send(m)
    time.sleep(6)
    rig.run(*server.sync, "--once")
    if os.environ.get("REMOVE"):
        rig.ok("meters", "remove", *server.meters)
    server.meters, server.disabled = {m.eui: m for m in meters}, set()
    rig.run(*server.sync, "--once")
    confirm = [*server.sync, *["--confirm-keys=%s/%s" % (server.APP, m.eui) for m in meters]]
    asked = rig.run(*confirm)
    need(asked.returncode == 0, "the confirmation failed: " + asked.all)
    if "--old-key-wrong" in asked.all:
        if not until(lambda: "troubled_meters" in str(rig.problems()) or len(rig.delivered()) == len(rig.sent), 30):
            return True, "frames wait, and the status does not say so"
        if os.environ.get("ANSWER_BY_IMPORT"):
            rig.load_list(meters, "--old-key-wrong")
        else:
            rig.ok(*confirm, "--old-key-wrong")
    until(lambda: len(rig.delivered()) == len(rig.sent), 30)
    got = rig.delivered()
    wrong = [name for name in got if name.startswith("garbage")]
    if wrong:
        rows = [r for r in rig.readings() if r["dev_eui"] == meters[0].eui]
        lines = rig.ok("meters", "correct", meters[0].eui, "--wrong-key", rows[0]["app_s_key_fingerprint"]).splitlines()
        say("meters correct gives", [name_of(bytes.fromhex(json.loads(line)["payload"])) for line in lines])
    return wrong or len(got) < len(rig.sent), "of %d readings from the disabled time, %d came, and %d of them as garbage" % (len(rig.sent), len(got), len(wrong))


main(test)
