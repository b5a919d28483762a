package levels

// lackedBelow lists, for operators, what is wrong below each level.
var lackedBelow = [Newest + 1][]string{
	Third: {
		"The profile full cannot be used, and a meter that sends lean is not read while it is registered as spread, or the other way round.",
		"Frames that are kept for late keys can still be lost when imports overlap, an EUI is corrected or a meter is removed.",
		"If only a device's AppSKey changes, sync names it, but its frames are still decrypted with the old key.",
		"Readings carry no fingerprint of their AppSKey, and what relays pass on is not decrypted.",
		"Meters' keys are stored in the clear, and no meter can be erased.",
		"If a node is lost just as another returns, the shards wait until that one has caught up.",
		"Meters cannot be given an interval, so the readings of one that has stopped are not counted as missing.",
	},
	Fourth: {
		"A frame from a station's backlog can be called too old after 128 readings, and a replaced session ends after a day even if it is in use.",
		"The frames of a suspended session wait for the operator even when its second key follows, and a pending session misses changes of its meter's settings.",
		"Erasing a meter that was removed and added again can miss the reports at its oldest addresses.",
		"A meter goes on delivering when sync finds another device with its address and network key.",
		"A device that is disabled for over three days loses the settings that no rule of sync gives.",
		"After a restore or an accepted loss, a subscription whose registration was lost gets its readings again.",
		"A node's failure lets a subscription run another 4,096 readings ahead, and a name whose registration failed part way can still be used.",
		"A kept frame can expire before it is tried although its keys came in time, and one that is moved to free room waits its 72 hours anew.",
	},
	Fifth: {
		"After an accepted loss, the cluster goes on at once, though it may have forgotten keys, consumers and revocations.",
		"Lost nodes can overrule an accepted loss, and a reader can skip readings if a newer backup is restored after an older one.",
		"No backups can be scheduled, and stations send nothing again after a restore, so the unread readings since the backup are lost.",
		"The frames of unmodified meters are not repaired.",
		"Retries and late answers are not counted.",
		"A report is not searched again when its keys, or another station's copy, come late.",
		"Fewer frames of version 2 are repaired, because a meter's version is not stored.",
		"A put or a removal with no ticket can undo a later one, and so many meters may share an address that their plain frames are not believed.",
		"A late confirmation with no ticket can skip readings of a name that was registered again, and release 0.3 replays an erased reading as an empty one.",
		"A frame that was heard before its meter's erasure is not withheld if it arrives afterwards, and the verdicts of the next 5 s may be.",
		"The frames of a suspended session, and of twins, are lost after 72 hours.",
		"A station's backlog loses readings if it is from before its meter's first import, if its time is wrong, or if the fleet sends very often.",
		"A reading that was spooled across a gateway's reboot does not say that its time is only a guess.",
		"A replaced session loses its keys after seven silent days, so a later backlog is lost, and a disabled device's old keys are accepted again when it returns.",
		"A frame of version 2 can give garbage if its meter gets another AppSKey just as it arrives.",
		"A node that an accepted loss gave up can return with its old data, and a cursor from a lost history may pass for one of this cluster's.",
		"A meter's history misses a silence in which no counter was used, and a badly served meter leaves the list of the worst when it joins again.",
		"A meter can have no external id, cannot go without its AppSKey, and has its settings changed only together with its keys.",
	},
	Sixth: {
		"A session that sync first sees on a disabled device is not stored, so its readings can be lost, and a mixed pair of keys can follow it.",
		"What a disabled device sent is decrypted with the AppSKey that it has when it returns, even if that came later.",
		"The right list does not mend a counter that was too high, a replaced session's header or too many types, and one that leaves out an AppSKey takes it away.",
	},
}
