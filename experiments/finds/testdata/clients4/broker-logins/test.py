"""No bug is known here. An MQTT forwarder and its standby run under load while the broker's password, its certificate and the client's certificate are replaced."""
from brief import *


def test(rig):
    rig.cluster(meters=1000, shards=int(os.environ.get("SHARDS", 4)))
    cert, key = certificate(rig, "server")
    mine = certificate(rig, "client", "rw", "")
    broker = secure_broker(rig, cert, key, "require_certificate true\n")
    args = ["mqtt", "mqtts://rw@127.0.0.1:%d" % broker.secure, "--ca", rig.path("ca.crt"), "--cert", mine[0], "--key", mine[1], "--standby"]
    running = {"first": rig.forwarding("first", *args), "second": rig.forward("second", *args)}
    total = rig.send(rounds=30, Rate=300, wait=False)

    def flows(step):
        began, before = time.time(), (time.sleep(2), len(broker.messages()))[1]
        moved = until(lambda: len(broker.messages()) > before + 300, 40, 0.5)
        print("  %s: %s after %.0f s, %s" % (step, "flows" if moved else "STUCK", time.time() - began, rig.consumer("ops/mqtt")), flush=True)
        return moved

    def restart(name):
        running[name].terminate(), running[name].wait()
        running[name] = rig.forward(name, *args)

    good = [flows("start")]
    certificate(rig, "server"), os.chmod(key, 0o644), broker.process.send_signal(signal.SIGHUP)
    good.append(flows("the broker's certificate is renewed"))
    shell("mosquitto_passwd", "-b", rig.path("passwords"), "rw", "another"), broker.process.send_signal(signal.SIGHUP)
    rig.env["REWEAVE_MQTT_PASSWORD"] = "another"
    time.sleep(4), restart("second")
    good.append(flows("only the standby has the new password"))
    restart("first")
    openssl(rig, "x509 -req -in client.csr -CA ca.crt -CAkey ca.key -days -1 -out client.crt")
    subprocess.run(["ss", "-K", "dport", "=", ":%d" % broker.secure], capture_output=True)
    time.sleep(8)
    before = len(broker.messages())
    time.sleep(3)
    print("  with an expired certificate, %d came" % (len(broker.messages()) - before))
    certificate(rig, "client", "rw", "")
    good.append(flows("the expired certificate is renewed"))
    rig.sent()
    good.append(until(lambda: rig.consumer("ops/mqtt")[0] == 0, 40, 1))
    time.sleep(1), rig.show("first", 20), rig.show("second", 20)
    feed = {(r["shard"], r["offset"]): (meter_of(r["dev_eui"]), r["fcnt"]) for r in rig.readings()}
    got, doubted = [m[:2] for m in broker.messages()], {feed[s, o] for s, a, b in rig.doubts("ops/mqtt") for o in range(a, b)}
    lost, twice = len(set(feed.values()) - set(got) - doubted), len(got) - len(set(got))
    return not all(good) or lost or twice, "%d readings, %d in doubt, %d lost, %d twice" % (total, len(doubted), lost, twice)


main(test, 300)
