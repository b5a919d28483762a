# Deleting devices hid live ones from a round

**Who found it.** A tester, which was a model, found it while it tested `sync` and meter lists, against mocks of the network servers, on 94be405.

**How it showed.** Five devices were deleted during a round's first page, and the first five of the next page were never asked about.

**The cause.** The round went on by offset alone.

**The fix.** After it has fetched a page, the round asks which device now stands just before it, and steps back until that is one which it has handled. Overlapping the pages was the first idea, but those of The Things Stack begin only at multiples of their size. The fix costs a second request for each page.

**The test.** `metersync.TestDeletingDevicesHidesNoOtherFromARound`.

**The script.** Its copy deletes the devices at the second page, however many calls came first. Another model [judged that as strict](../runs/check-of-finds.md#the-adaptations).
