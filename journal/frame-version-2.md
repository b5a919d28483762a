# Version 2 of the frame: a tag that proves the AppSKey

## The problem

A meter that was registered with a wrong AppSKey had every reading delivered as garbage, labelled `clean` ([U5](bugs/U5-wrong-app-key.md)). Among 27 million meters that is certain to happen, and `sync` could cause it with no mistake by the operator.
That bug's file proves that no fix exists. The proof holds for LoRaWAN's frame, but Reweave's own frames have 20 bits of tag beyond the MIC, which no network server sees.

## The tag

Version 2 XORs those 20 bits with the AppSKey's fingerprint. The first 32 bits are still the MIC, so the standard frame is rebuilt as before. Under the right keys a wrong frame still passes once in 2^52 trials.

A second CMAC under the AppSKey was considered and not built. It would cost the meter five more AES blocks instead of one, and would let one frame in a million through under every wrong key, where the fingerprint lets one key in a million through.

The first sketch had a hole. One key in a million has a fingerprint that begins with 20 zeros, and its frames would pass for version 1 under any AppSKey. That value is now sent as 1, and the vectors have such a key.

The node computes the fingerprint only once the MIC has matched, so a failed trial costs what it did.
