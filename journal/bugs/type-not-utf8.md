# One meter's type stopped the PostgreSQL forwarder

**Who found it.** A tester, which was a model, found it while it tested the guards and limits on 94be405.

**How it showed.** A Go program registered a type in Latin-1. PostgreSQL refused every batch with that meter's reading, and standard protobuf libraries refused the messages.

**The cause.** The API's codec does not check that strings are UTF-8, and neither did the registry.

**The fix.** The registry refuses such a type, and `ChangeTopology` any such text. A type that is already stored stays until its meter is put with another.

**The test.** `registry.TestACallThatWouldHoldOthersUpIsRefusedAndChangesNothing` and `admin.TestAChangeOfTopologyMustBeUTF8`.
