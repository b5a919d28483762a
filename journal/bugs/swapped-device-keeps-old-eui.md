# A new device's keys were stored under its predecessor's EUI

**Found** by a model that tested the clients on 8a898b7b, against a mock of The Things Stack.

**How it showed.** During a round, a device was deleted and made again under the same id, with another EUI. Its reading was delivered under the old one.

**Cause.** `sync` took the EUI from the page of the list, and the keys from later answers.

**Fix.** It compares the EUIs in all three answers. If they differ, it asks the Identity Server afresh, and if they still do the device counts as `failed`. ChirpStack's ids are EUIs, so it has no such case.

**Cost.** A device whose EUI is in the Identity Server alone takes five requests, for two.

**Test.** `thingsstack.TestKeysNeverComeUnderTheEUIOfAnEarlierDeviceWithTheSameID`.
