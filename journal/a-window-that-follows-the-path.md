# The pusher's window follows the path to the server

**The problem.** One `forward network-server` [fell behind 30,000 readings a second](runs/answers-and-outages-at-27-million.md#answers), while four that shared the shards kept up on under 4 cores.

## The cause

`BenchmarkFleet` gives one forwarder both feeds of 12 shards, in pulses of 72 ms, with 2.7 copies of a reading over 1,800 uneven gateways. Its server only acknowledges, after a set round trip. All of it shares 4 cores, and it has no gRPC.

    go test ./internal/forward/netserver -run '^$' -bench Fleet -benchtime 1x

I expected the one sending goroutine to be the limit. But with no round trip, the old code carried about twice the fleet. With 5 ms it carried 17,400 readings a second, on under a core.
That is the fixed window: 64 datagrams of four or five frames in each round trip. In the whole fleet's run the mock had taken 3.5 ms to answer, and four forwarders simply had four windows.

## Options

| option | finding |
|---|---|
| Lanes, each with a pusher | Not built. They multiply the window whatever the server's buffer holds, and still stop at some round trip. Lanes by shard also lose the spacing of a gateway's datagrams, which The Things Stack needs |
| A larger fixed window | A default socket buffer holds 92 full datagrams, by arithmetic, so any backlog would overflow it |
| Grow until there is loss | A backlog's lost frame is overtaken by its meter's next, and the server then drops it for good |
| Fill the path at the best recent rate, and allow a queue of 64, or of 3 ms of the server's work | Chosen. The queue passes 64 only at a server that takes over 21,000 datagrams a second |

The path's round trip may rise only after the window has drained, which happens at most once in 10 s. Otherwise a standing queue would pass for path, and grow at each step.

## What each step gave

These are single runs. A cell has the readings a second that were carried, of 60,000 or 90,000 offered.

| | no round trip | 5 ms | 40 ms |
|---|---|---|---|
| Before | 48,700 | 22,700 | 5,600 |
| The window, and `rxpk`s built and sent outside the locks | 79,600 | 49,900 | 25,100 |
| A timer of 1 ms in place of 2, and a lead of 42 datagrams or more in place of 24 | 72,800 | all 60,000 | 52,000 |
| `IsUsual` without parsing | 88,100 | all 90,000 | 69,900 |

A forwarder that is over 10 s behind sends one copy of each reading, which flatters the first row. The first pace was held to a lead for each tick of the timer.
`IsUsual` took a third of the sending goroutine. One pass of `gjson.ForEach` in place of three `Get`s gained nothing, since it parses every number.

Then old and new ran alternately, three times each. A cell has the 99th percentiles from a pulse to the server, in ms.

| readings a second, round trip | before | after |
|---|---|---|
| 30,000, none | 16, 18, 21 | 16, 16, 17 |
| 60,000, none | 35, 39, 1,017 | 28, 30, 41 |
| 30,000, 5 ms | 6,721, 6,727, 6,838 | 17, 18, 19 |
| 60,000, 5 ms | 12,766, 12,888, 13,032 | 30, 38, 38 |

So the 48,700 above was the old code's worst run: it carried 57,300 to 60,000 in these.

**What is left.** The window grows by about 48 datagrams in a round trip. At 40 ms and 30,000 readings a second, the first seconds after a start lagged by up to 0.9 s, and the median was 11 ms.
The next limit is the sending goroutine, near 90,000 readings a second. No real network server was run at these rates.

[A later check](runs/check-of-window-and-passes.md) found that this window overflows a default buffer, so it now needs `--large-buffer`.
