# Counting late downlinks

No log told of answers that missed a meter's receive window. The packet forwarder knows, and says so in its TX_ACK, which passes through the agent.

The first plan was to count the error `TOO_LATE`, as PROTOCOL.md in Lora-net/sx1302_hal suggests. The source shows that this would miss most late answers.
`jit_enqueue`, in `jitqueue.c` of Lora-net/packet_forwarder, subtracts the present from the downlink's time without a sign. It says `TOO_LATE` only in the last
milliseconds before that time. Once the time has passed, the difference wraps to over an hour, and the error is `TOO_EARLY`. So the agent counts both.
This comes from reading the source, and was not tried on a gateway.

The alert's limits, a tenth of an hour's downlinks and at least five, are a judgement and were not measured. The counts stay at the agent: the cluster does not get them.
