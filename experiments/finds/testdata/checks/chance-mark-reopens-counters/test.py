"""A meter is imported at 1,000, and a backlog brings its frames 299 to 0, newest first. An older list is then imported with
--handover, and another gateway brings the same frames. The readings 0 and 1 are chosen so that their digests end in ff,
as for one session in 65,536. In the control they do not."""
from rig import *

P1, P2, P3, P4, P5, ALL = 11400714785074694791, 14029467366897019727, 1609587929392839161, 9650029242287828579, 2870177450012600261, 2**64 - 1


def xxh64(data):
    """For 41 bytes: a port and a reading."""
    turn = lambda x, by: (x << by | (x & ALL) >> 64 - by) & ALL
    mix = lambda lane, word: turn(lane + word * P2, 31) * P1 & ALL
    words = [int.from_bytes(data[i:i + 8], "little") for i in range(0, 40, 8)]
    lanes = [mix(lane, word) for lane, word in zip((P1 + P2, P2, 0, -P1), words)]
    h = sum(turn(lane, by) for lane, by in zip(lanes, (1, 7, 12, 18)))
    for lane in lanes:
        h = (h ^ mix(0, lane)) * P1 + P4
    h = turn(h + 41 ^ mix(0, words[4]), 27) * P1 + P4
    h = turn(h ^ data[40] * P5, 11) * P1 & ALL
    h = (h ^ h >> 33) * P2 & ALL
    h = (h ^ h >> 29) * P3 & ALL
    return h ^ h >> 32


def test(rig):
    rig.init("--shards", "3")
    rig.stations(2)
    m, = rig.add_meters(1, ["plain"], load=False)
    m.next = 1000
    rig.load_list()

    def frame(counter, label):
        made = []
        m.next, m.label, rig.push = counter, label, lambda gateway, data, stat: made.append(data)
        rig.send(m)
        del rig.push
        return made[0]

    def chosen(counter):
        return next(f for f in (frame(counter, "try%d" % i) for i in range(10000)) if (xxh64(f[8:-4]) & 255 == 255) != CONTROL)

    def hear(gateway):
        for f in frames:
            rig.push(gateway, f, 1)
            time.sleep(0.01)

    frames = [frame(counter, "backlog") for counter in range(299, 1, -1)] + [chosen(1), chosen(0)]
    first, second = rig.agents
    hear(first)
    need(until(lambda: len(rig.delivered()) == 300, 30, 1), "the backlog did not come")
    m.next = 100
    rig.load_list(None, "--handover", "--reopen")
    frames.reverse()
    hear(second)
    twice = until(lambda: rig.judge(rig.delivered())[1], 10, 1)
    return twice, "%d of 300 readings came twice" % len(twice)


main(test)
