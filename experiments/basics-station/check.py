"""Runs `reweave bridge` against ChirpStack's real Gateway Bridge, with TLS and a gateway's certificate.

usage: check.py REWEAVE CHIRPSTACK_GATEWAY_BRIDGE. It needs mosquitto, its clients and openssl, and the ports 1883, 3001 and 1700 of the loopback."""
import base64, json, os, socket, subprocess, sys, tempfile, time

EUI, children = "00800000a0001234", []
reweave, chirpstack = map(os.path.abspath, sys.argv[1:])
os.chdir(tempfile.mkdtemp())


def start(*argv, **options):
    children.append(subprocess.Popen(argv, stderr=open(os.path.basename(argv[0]) + ".log", "a"), **options))
    return children[-1]


def certificate(path, name):
    subprocess.run(f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name} -addext subjectAltName=IP:127.0.0.1 -keyout {path}.key -out {path}.crt",
                   shell=True, check=True, capture_output=True)


def start_chirpstack():
    return start(chirpstack, "-c", "bridge.toml")


def send(kind, token, body=b""):
    gateway.sendto(bytes([2]) + token + bytes([kind]) + bytes.fromhex(EUI) + body, ("127.0.0.1", 1700))


def receive(kind):
    try:
        while (datagram := gateway.recv(2000))[3] != kind:
            pass
        return datagram
    except TimeoutError:
        return None


def connect():
    for _ in range(30):
        send(2, b"\0\1")
        if receive(4):
            return
    sys.exit("no PULL_ACK came; see the logs in " + os.getcwd())


def push(phy, tmst):
    rxpk = dict(tmst=tmst, tmms=1400000000123, freq=868.3, stat=1, modu="LORA", datr="SF9BW125", codr="4/5", rssi=-101, lsnr=-3.25, data=base64.b64encode(phy).decode())
    send(0, os.urandom(2), json.dumps({"rxpk": [rxpk]}).encode())
    return receive(1) is not None


def event(kind):
    while True:
        topic, body = events.stdout.readline().split(" ", 1)
        if topic.endswith("/event/" + kind):
            return json.loads(body)


def item(frequency, sf, timing, context):
    lora = dict(bandwidth=125000, spreadingFactor=sf, codeRate="CR_4_5", polarizationInversion=True)
    return dict(phyPayload="YAECAwQ=", txInfo=dict(frequency=frequency, power=14, modulation=dict(lora=lora), timing=timing, context=context))


def downlink(number, items, refusals=0):
    subprocess.run(["mosquitto_pub", "-t", f"gateway/{EUI}/command/down", "-m", json.dumps(dict(downlinkId=number, gatewayId=EUI, items=items))], check=True)
    for refused in [True] * refusals + [False]:
        datagram = receive(3)
        send(5, datagram[1:3], b'{"txpk_ack":{"error":"TOO_LATE"}}' if refused else b"")
    assert event("ack")["downlinkId"] == number
    return json.loads(datagram[4:])["txpk"]


try:
    os.mkdir("keys")
    certificate("server", "server")
    certificate("keys/" + EUI, EUI)
    open("gateways.csv", "w").write(f"gateway_eui,address\n{EUI},127.0.0.1\n")
    open("bridge.toml", "w").write(f"""[backend]
type="basic_station"
[backend.basic_station]
bind="127.0.0.1:3001"
tls_cert="server.crt"
tls_key="server.key"
ca_cert="keys/{EUI}.crt"
region="EU868"
[integration]
marshaler="json"
""")
    start("mosquitto")
    time.sleep(1)
    events = start("mosquitto_sub", "-v", "-t", "gateway/#", stdout=subprocess.PIPE, text=True)
    server = start_chirpstack()
    start(reweave, "bridge", "wss://127.0.0.1:3001", "--ca", "server.crt", "--keys", "keys", "--gateways", "gateways.csv", "--forwarder", "127.0.0.1", "--listen", "127.0.0.1:1700")
    gateway = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    gateway.settimeout(1)
    connect()
    time.sleep(1)

    frames = [b"\0" + os.urandom(22), b"\xe0" + os.urandom(5), b"\x40\1\2\3\xfe\0\1\0" + os.urandom(4)]
    frames += [b"\x80" + os.urandom(4) + bytes([0x80 | n % 16]) + os.urandom(7 + n % 16 + n) for n in range(200)]
    for phy in frames:
        assert push(phy, 4294000000)
        up = event("up")
        assert base64.b64decode(up["phyPayload"]) == phy and up["txInfo"]["frequency"] == 868300000 and up["txInfo"]["modulation"]["lora"]["spreadingFactor"] == 9, up
        assert (up["rxInfo"]["rssi"], up["rxInfo"]["snr"], up["rxInfo"]["timeSinceGpsEpoch"]) == (-101, -3.25, "1400000000.123s"), up
    print(len(frames), "frames came through byte for byte")

    context = up["rxInfo"]["context"]
    both = [item(868300000, 9, dict(delay=dict(delay="1s")), context), item(869525000, 12, dict(delay=dict(delay="2s")), context)]
    for name, txpk, want in [
        ("RX1", downlink(1, both), dict(tmst=32704, freq=868.3, datr="SF9BW125", data="YAECAwQ=")),
        ("RX2", downlink(2, both, refusals=1), dict(tmst=1032704, freq=869.525, datr="SF12BW125")),
        ("class B", downlink(3, [item(869525000, 9, dict(gpsEpoch=dict(timeSinceGpsEpoch="1400000010.030s")), "")]), dict(tmms=1400000010030)),
        ("class C", downlink(4, [item(869525000, 12, dict(immediately={}), "")]), dict(imme=True)),
    ]:
        assert want.items() <= txpk.items(), txpk
        print(name, "was sent and confirmed")

    server.kill()
    server.wait()
    assert not push(frames[3], 1)
    start_chirpstack()
    connect()
    assert push(frames[4], 2) and base64.b64decode(event("up")["phyPayload"]) == frames[4]
    print("nothing was acknowledged while the server was down, and the gateway came back")
finally:
    for child in children:
        child.kill()
