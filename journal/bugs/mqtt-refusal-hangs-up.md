# A broker that refused every reading left some in doubt

**Found** when `TestMQTTReadingsOutwaitABrokerThatRefusesThem` failed in a loaded CI run. Beside six busy loops on four cores, it failed the same way on the fifth run.

**How it showed.** Just after "forwarding", the forwarder said that the broker had hung up, and readings ended in doubt.

**The wrong guess** was that the forwarder had cut off its own connection, by the probe or by its fixed client ids. But the probe and the plain connection have random ids, and each connection is closed before the next logs in.

**Cause.** After it refuses a message, Mosquitto 2.0 hangs up if the client has at least `max_queued_messages` packets waiting (`handle__publish`). It forgets that 0 means no limit, which is the setting that the probe asks for.
What was sent behind the refused message gets no answer, and so is in doubt. An idle machine sent one reading at a time, and a loaded one sent several. A bare socket that sent Mosquitto 2.0.11 three forbidden messages showed it:

| `max_queued_messages` | answer |
|---|---|
| 0 | One refusal, and then a reset |
| 1,000 or 1,000,000,000 | Three refusals |

The log hid the cause, because `publish` reported the hang-up in place of the refusal before it.

| option | result |
|---|---|
| Count what follows a refusal and a hang-up as unsent. | Rejected. Another broker may have taken those messages before the connection broke, and they would be doubled. |
| Ask for a huge limit in place of 0. | It mends only the brokers whose owners read that. The manual mentions it. |
| Keep one reading in flight on a connection until the broker has taken one. | Chosen. It costs one round trip for each connection, and replaces the flag that did the same after a partial refusal. |

**Also fixed.** The refusal is now the error that is logged. And `next`, through which the probe, pings and subscriptions hear their answers, chose at random between an answer and a hang-up that followed it. It now takes the answer.

**What is left.** If such a broker refuses a reading after it has taken others on the connection, the rest of that window is in doubt, as after any lost connection. Each hang-up also makes the next attempt repeat the probe, since it looks like a restart.

**Tests.** `TestAnMQTTBacklogOutwaitsABrokerThatRefusesIt` needs no load. Without the fix, each of three runs left 19 of about 320 readings in doubt.
`TestABrokerThatRefusesAllAndHangsUpLeavesNothingInDoubt`, `TestAHangUpDoesNotHideTheRefusalBeforeIt` and `TestAnAnswerThatCameBeforeAHangUpIsHeard` failed too.

A model that did not write the fix read its two changed tests, and found them as strict.
