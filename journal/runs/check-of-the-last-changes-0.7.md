# A check of the last changes to tests, and of a forwarder's stop

A model that wrote none of these read them. It ran only what is said here.

| change | finding |
|---|---|
| The mock of a removed node gives a real ticket | As strict. |
| A test's bare client asks again after `UNAVAILABLE` | As strict. A repeat may count readings twice, which neither assertion minds. |
| The tests of an accepted loss store the survivor's commit index first | Both losses are still staged. With 8c828649 disabled, its test still fails. |
| 332d1815, the test of an ignored gateway | The assertions are unchanged. It has less reordering, on purpose. |
| 7441ba3b, the test of cold sessions | The assertions are unchanged. It no longer leaps during a handover. |
| 7aa90f85, a stop with a queue | On a fake clock it was worse for two kinds of queue. [That is mended](../bugs/stop-for-a-queue-stalls-all-forwarding.md), and nobody else has checked the mend. |
